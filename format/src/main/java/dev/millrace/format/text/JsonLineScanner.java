package dev.millrace.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.JsonObject;
import dev.millrace.format.record.InputChunk;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values of a JSON line's columns in one pass. The text between two values, such as
 * {@code ,"price":}, is a literal that mostly followed the previous one in an earlier line, so
 * comparing a few words checks its syntax and identifies its columns.
 *
 * <p>It accepts only valid lines, and never reports an error. Any other line is left to {@link
 * JsonObject}. A line must be followed by its terminator and {@link InputChunk#PADDING_BYTES}.
 */
final class JsonLineScanner {
  private static final int MAX_LITERAL_BYTES = 256;
  private static final int MAX_SUCCESSOR_COUNT = 32;

  /** Learning a literal costs as much as a few lines, so data in names must not cause it often. */
  private static final int MAX_LEARNED_COUNT = 4096;

  private static final int NULL_LENGTH = 4;

  private static final Pattern LITERAL =
      Pattern.compile(
          "[ \t]*+(?:([{,])[ \t]*+\"([^\"\\\\\\x00-\\x1f]*+)\"[ \t]*+:[ \t]*+\"?|(})[ \t]*+)");

  private static final int[] NO_COLUMNS = {};

  private final Function<String, int[]> columnFinder;
  private final Literal root = new Literal(new byte[0], NO_COLUMNS, false);
  private final Map<String, Literal> literalsByText = new HashMap<>();
  private final long[] lineNumbersByColumn;
  private long lineNumber;
  private int learnedCount;

  /** The columns that the line has, in the order of its members, and the range of each value. */
  final int[] columnIndexes;

  final long[] valueRanges;
  int valueCount;

  /** It ends with the opening quote of a string, before another value, or with the object. */
  private static final class Literal {
    final byte[] text;
    final int length;
    final int[] columnIndexes;
    final boolean opensString;
    final boolean endsObject;

    // The first 16 bytes, and which of their bits exist.
    final long word0;
    final long word1;
    final long mask0;
    final long mask1;

    // The literals that have followed this one's value: the first of them, and all.
    @Nullable Literal firstSuccessor;
    Literal[] successors = {};

    Literal(byte[] text, int[] columnIndexes, boolean endsObject) {
      this.text = text;
      this.columnIndexes = columnIndexes;
      this.endsObject = endsObject;
      length = text.length;
      opensString = length > 0 && text[length - 1] == '"';
      word0 = Bytes.readPaddedWord(text, 0);
      word1 = Bytes.readPaddedWord(text, Long.BYTES);
      mask0 = createMask(length);
      mask1 = createMask(length - Long.BYTES);
    }

    /** No literal has a CR or an LF, so a match ends within the line. */
    boolean matches(byte[] bytes, int start) {
      long difference =
          ((Bytes.readWord(bytes, start) & mask0) ^ word0)
              | ((Bytes.readWord(bytes, start + Long.BYTES) & mask1) ^ word1);
      // A space or a quote would belong to a longer literal.
      return difference == 0
          && (length <= 2 * Long.BYTES || matchesRest(bytes, start))
          && (opensString || endsObject || bytes[start + length] > '"');
    }

    private boolean matchesRest(byte[] bytes, int start) {
      for (int offset = 2 * Long.BYTES; offset < length; offset += Long.BYTES) {
        int index = Math.min(offset, length - Long.BYTES);
        if (Bytes.readWord(bytes, start + index) != Bytes.readWord(text, index)) {
          return false;
        }
      }
      return true;
    }

    private static long createMask(int byteCount) {
      return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
    }
  }

  /**
   * @param columnFinder returns the columns that a member's name matches
   */
  JsonLineScanner(int columnCount, Function<String, int[]> columnFinder) {
    this.columnFinder = columnFinder;
    lineNumbersByColumn = new long[columnCount];
    columnIndexes = new int[columnCount];
    valueRanges = new long[columnCount];
  }

  /** Returns whether the line is an object in which at most one member matches each column. */
  boolean tryScanLine(byte[] bytes, int start, int end) {
    lineNumber++;
    valueCount = 0;
    Literal literal = root;
    int position = start;
    while (true) {
      Literal next = literal.firstSuccessor;
      if (next == null || !next.matches(bytes, position)) {
        next = findSuccessor(literal, bytes, position, end);
        if (next == null) {
          return false;
        }
      }
      literal = next;
      int valueStart = position + literal.length;
      if (literal.endsObject) {
        return valueStart == end;
      }
      int quoteCount = literal.opensString ? 1 : 0;
      int valueEnd =
          literal.opensString ? skipPlainText(bytes, valueStart) : skipNumber(bytes, valueStart);
      long range = ByteRange.of(valueStart, valueEnd);
      if (valueEnd == 0) {
        try {
          range = JsonObject.parseMemberValue(bytes, valueStart - quoteCount, end);
        } catch (IllegalArgumentException _) {
          return false;
        }
        valueEnd = range == ByteRange.ABSENT ? valueStart + NULL_LENGTH : ByteRange.getEnd(range);
      }
      position = valueEnd + quoteCount;
      if (literal.columnIndexes.length > 0 && !tryAddValue(literal.columnIndexes, range)) {
        return false;
      }
    }
  }

  private boolean tryAddValue(int[] indexes, long range) {
    for (int index : indexes) {
      if (lineNumbersByColumn[index] == lineNumber) {
        return false;
      }
      lineNumbersByColumn[index] = lineNumber;
      columnIndexes[valueCount] = index;
      valueRanges[valueCount++] = range;
    }
    return true;
  }

  /** Returns the index of the quote that ends a string without escapes, or else 0. */
  private static int skipPlainText(byte[] bytes, int start) {
    for (int index = start; ; index += Long.BYTES) {
      long word = Bytes.readWord(bytes, index);
      // Flipping bit 1 moves the quote to 0x20, directly above the control characters.
      long match =
          Bytes.matchBelow(word ^ (Bytes.LOW_BITS * 2), 0x21) | Bytes.matchByte(word, (byte) '\\');
      if (match != 0) {
        index += Bytes.getMatchIndex(match);
        return bytes[index] == '"' ? index : 0;
      }
    }
  }

  /** Returns the end of a number without an exponent, or else 0. */
  private static int skipNumber(byte[] bytes, int start) {
    int digitsStart = bytes[start] == '-' ? start + 1 : start;
    int end = bytes[digitsStart] == '0' ? digitsStart + 1 : skipDigits(bytes, digitsStart);
    if (end > digitsStart && bytes[end] == '.') {
      digitsStart = end + 1;
      end = skipDigits(bytes, digitsStart);
    }
    return end == digitsStart || (bytes[end] | 0x20) == 'e' ? 0 : end;
  }

  private static int skipDigits(byte[] bytes, int start) {
    for (int index = start; ; index += Long.BYTES) {
      long digits = Bytes.readWord(bytes, index) ^ (Bytes.LOW_BITS * '0');
      long others = (digits | (digits + Bytes.LOW_BITS * (0x80 - 10))) & Bytes.HIGH_BITS;
      if (others != 0) {
        return index + Bytes.getMatchIndex(others);
      }
    }
  }

  private @Nullable Literal findSuccessor(Literal previous, byte[] bytes, int start, int end) {
    for (Literal successor : previous.successors) {
      if (successor.matches(bytes, start)) {
        return successor;
      }
    }
    return learnSuccessor(previous, bytes, start, end);
  }

  private @Nullable Literal learnSuccessor(Literal previous, byte[] bytes, int start, int end) {
    if (learnedCount == MAX_LEARNED_COUNT || previous.successors.length == MAX_SUCCESSOR_COUNT) {
      return null;
    }
    learnedCount++;
    int length = Math.min(end - start, MAX_LITERAL_BYTES);
    Matcher match = LITERAL.matcher(new String(bytes, start, length, ISO_8859_1));
    if (!match.lookingAt() || "{".equals(match.group(1)) != (previous.length == 0)) {
      return null;
    }
    byte[] text = match.group().getBytes(ISO_8859_1);
    Literal literal = literalsByText.get(match.group());
    if (literal == null) {
      boolean endsObject = match.group(3) != null;
      int[] indexes =
          endsObject
              ? NO_COLUMNS
              : columnFinder.apply(new String(match.group(2).getBytes(ISO_8859_1), UTF_8));
      literal = new Literal(text, indexes, endsObject);
      literalsByText.put(match.group(), literal);
    }
    previous.successors = Arrays.copyOf(previous.successors, previous.successors.length + 1);
    previous.successors[previous.successors.length - 1] = literal;
    previous.firstSuccessor = previous.successors[0];
    return literal.matches(bytes, start) ? literal : null;
  }
}
