package dev.millrace.api.internal;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks the syntax of one JSON object or array, and collects the ranges of its members or
 * elements.
 */
final class JsonParser {
  private static final int MAX_DEPTH = 200;
  private static final long[] NO_RANGES = {};

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final int @Nullable [] specialPositions;
  private int specialIndex;
  private int position;
  private long[] ranges = NO_RANGES;
  private int rangeCount;

  JsonParser(
      byte[] bytes, int start, int end, int @Nullable [] specialPositions, int specialIndex) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    this.specialPositions = specialPositions;
    this.specialIndex = specialIndex;
    this.position = start;
  }

  JsonObject parseDocument() {
    if (peekByte() == '[') {
      position++;
      if (peekByte() == '{') {
        parseObject(1);
        if (acceptToken(',') && acceptToken('{')) {
          throw new ConcatenatedJsonException(position - 1 - start);
        }
      }
      position = start;
      throw createError("one object in each line, not an array,");
    }
    parseObject(0);
    int objectEnd = position;
    if (objectEnd < end && (acceptToken('{') || (acceptToken(',') && acceptToken('{')))) {
      throw new ConcatenatedJsonException(position - 1 - start);
    }
    position = objectEnd;
    expectEnd();
    return new JsonObject(bytes, ranges, rangeCount);
  }

  long parseMemberValue() {
    return acceptByte('"') ? parseStringContent() : parseUnquotedValue(0);
  }

  long[] parseArrayDocument() {
    parseArray(0);
    expectEnd();
    return Arrays.copyOf(ranges, rangeCount);
  }

  private void expectEnd() {
    skipWhitespace();
    if (position < end) {
      throw createError("the end of the text");
    }
  }

  private void parseObject(int depth) {
    expectToken('{');
    if (acceptToken('}')) {
      return;
    }
    do {
      if (depth == 0 && specialPositions != null) {
        parseCompactMembers(specialPositions);
      }
      expectToken('"');
      long name = parseStringContent();
      expectToken(':');
      long value = acceptToken('"') ? parseStringContent() : parseUnquotedValue(depth);
      if (depth == 0) {
        addMember(name, value);
      }
    } while (acceptToken(','));
    expectToken('}');
  }

  /** Consumes members of the most common form, {@code "name":"value",}, without escapes. */
  private void parseCompactMembers(int[] specials) {
    int index = specialIndex;
    int next = position;
    while (index + 3 < specials.length && specials[index] == next && bytes[next] == '"') {
      int nameEnd = specials[index + 1];
      if (bytes[nameEnd] != '"' || bytes[nameEnd + 1] != ':') {
        break;
      }
      int valueQuote = nameEnd + (bytes[nameEnd + 2] == ' ' ? 3 : 2);
      if (bytes[valueQuote] != '"') {
        break;
      }
      int valueEnd = specials[index + 3];
      if (bytes[valueEnd] != '"' || bytes[valueEnd + 1] != ',') {
        break;
      }
      addMember(ByteRange.of(next + 1, nameEnd), ByteRange.of(valueQuote + 1, valueEnd));
      next = valueEnd + (bytes[valueEnd + 2] == ' ' ? 3 : 2);
      index += 4;
    }
    specialIndex = index;
    position = next;
  }

  private void parseArray(int depth) {
    expectToken('[');
    if (acceptToken(']')) {
      return;
    }
    do {
      long value = acceptToken('"') ? parseStringContent() : parseUnquotedValue(depth);
      if (depth == 0) {
        reserveRanges();
        ranges[rangeCount++] = value;
      }
    } while (acceptToken(','));
    expectToken(']');
  }

  private long parseUnquotedValue(int depth) {
    if (depth >= MAX_DEPTH) {
      throw createError("at most " + MAX_DEPTH + " levels of nesting");
    }
    int valueStart = position;
    switch (peekByte()) {
      case '{' -> parseObject(depth + 1);
      case '[' -> parseArray(depth + 1);
      case 't' -> parseLiteral("true");
      case 'f' -> parseLiteral("false");
      case 'N' ->
          parseLiteral("NaN"); // Python and DuckDB write this and Infinity, which JSON lacks.

      case 'n' -> {
        parseLiteral("null");
        return ByteRange.ABSENT;
      }
      default -> parseNumber();
    }
    return ByteRange.of(valueStart, position);
  }

  /** Consumes a string after its opening quote. */
  private long parseStringContent() {
    int contentStart = position;
    boolean isEscaped = false;
    while (true) {
      position = findSpecialByte(position);
      int current = peekByte();
      if (current == '"') {
        return ByteRange.of(contentStart, position++, isEscaped);
      }
      int escapeLength = current == '\\' ? JsonStrings.getEscapeLength(bytes, position, end) : 0;
      if (escapeLength == 0) {
        throw createError(current == '\\' ? "a valid escape sequence" : "a closing quote");
      }
      position += escapeLength;
      isEscaped = true;
    }
  }

  /** Returns the index of the next quote, backslash or control character, or {@code end}. */
  private int findSpecialByte(int from) {
    if (specialPositions == null) {
      return scanForSpecialByte(bytes, from, end);
    }
    while (specialPositions[specialIndex] < from) {
      specialIndex++;
    }
    return Math.min(end, specialPositions[specialIndex++]);
  }

  private static int scanForSpecialByte(byte[] bytes, int from, int end) {
    for (int index = from; index < end; index += Long.BYTES) {
      long word = Bytes.readPaddedWord(bytes, index);
      long match =
          Bytes.matchByte(word, (byte) '"')
              | Bytes.matchByte(word, (byte) '\\')
              | Bytes.matchBelow(word, ' ');
      if (match != 0) {
        return Math.min(end, index + Bytes.getMatchIndex(match));
      }
    }
    return end;
  }

  private void parseLiteral(String literal) {
    if (Utf8.matchPrefix(bytes, position, end, literal) < 0) {
      throw createError("a value");
    }
    position += literal.length();
  }

  private void parseNumber() {
    acceptByte('-');
    if (peekByte() == 'I') {
      parseLiteral("Infinity");
      return;
    }
    if (!acceptByte('0')) {
      parseDigits("a value");
    }
    if (acceptByte('.')) {
      parseDigits("a digit");
    }
    if (acceptByte('e') || acceptByte('E')) {
      position = Numbers.skipSign(bytes, position, end);
      parseDigits("a digit");
    }
  }

  private void parseDigits(String expected) {
    int digitsEnd = Numbers.skipDigits(bytes, position, end);
    if (digitsEnd == position) {
      throw createError(expected);
    }
    position = digitsEnd;
  }

  private void reserveRanges() {
    if (rangeCount == ranges.length) {
      ranges = rangeCount == 0 ? new long[32] : Arrays.copyOf(ranges, 2 * rangeCount);
    }
  }

  private void addMember(long name, long value) {
    reserveRanges();
    ranges[rangeCount++] = name;
    ranges[rangeCount++] = value;
  }

  private void expectToken(char token) {
    if (!acceptToken(token)) {
      throw createError("'" + token + "'");
    }
  }

  /** Skips whitespace, then consumes {@code token} if it is next. */
  private boolean acceptToken(char token) {
    if (acceptByte(token)) {
      return true;
    }
    skipWhitespace();
    return acceptByte(token);
  }

  private boolean acceptByte(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  private void skipWhitespace() {
    int current = peekByte();
    while (current == ' ' || current == '\t' || current == '\r' || current == '\n') {
      position++;
      current = peekByte();
    }
  }

  private int peekByte() {
    return position < end ? bytes[position] : -1;
  }

  private IllegalArgumentException createError(String expected) {
    return new IllegalArgumentException(
        "invalid JSON object: expected " + expected + " at byte " + (position - start));
  }
}
