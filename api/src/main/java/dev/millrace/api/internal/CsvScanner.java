package dev.millrace.api.internal;

import java.util.Arrays;

/** Scans the fields of one CSV record by one escaping convention. Holds the latest result. */
final class CsvScanner {
  /** How a scan ended. */
  enum Outcome {
    /** At an LF outside quotes, or at the limit. */
    COMPLETE,
    /** At the limit, inside quotes. */
    OPEN,
    /** At text after a closing quote, or after too many fields. */
    MALFORMED
  }

  private static final byte QUOTE = '"';
  private static final byte BACKSLASH = '\\';

  /** The {@link ByteRange} of each field's content. */
  long[] ranges = new long[16];

  int fieldCount;

  /** The index at which the scan ended. */
  int position;

  /** Whether an unquoted field holds a quote, as in {@code 27" screen}. */
  boolean hasStrayQuote;

  final boolean usesBackslash;

  private final byte delimiter;
  private final boolean isPadded;

  /**
   * @param isPadded whether spaces around an unquoted field are not part of it
   * @param usesBackslash whether a backslash in quotes escapes a quote or a backslash
   */
  CsvScanner(byte delimiter, boolean isPadded, boolean usesBackslash) {
    this.delimiter = delimiter;
    this.isPadded = isPadded;
    this.usesBackslash = usesBackslash;
  }

  /**
   * Scans a record.
   *
   * @param startsInQuotes whether {@code start} is inside a quoted field
   */
  Outcome scanRecord(
      byte[] bytes, int start, int limit, boolean startsInQuotes, int maxFieldCount) {
    position = start;
    fieldCount = 0;
    hasStrayQuote = false;
    for (boolean isQuoted = startsInQuotes; fieldCount < maxFieldCount; isQuoted = false) {
      if (!isQuoted) {
        int afterSpaces = skipSpaces(bytes, position, limit);
        isQuoted = afterSpaces < limit && bytes[afterSpaces] == QUOTE;
        position = isQuoted ? afterSpaces + 1 : isPadded ? afterSpaces : position;
      }
      if (!isQuoted) {
        scanUnquotedField(bytes, limit);
      } else if (!scanQuotedField(bytes, limit)) {
        return Outcome.OPEN;
      }
      if (position == limit || bytes[position] == '\n') {
        return Outcome.COMPLETE;
      }
      if (bytes[position++] != delimiter) {
        break;
      }
    }
    return Outcome.MALFORMED;
  }

  /** Returns the content of a quoted field whose range is marked as escaped. */
  byte[] unescapeField(byte[] bytes, int start, int end) {
    byte[] content = new byte[end - start];
    int length = 0;
    for (int index = start; index < end; index++) {
      index += isEscape(bytes, index, end) ? 1 : 0;
      content[length++] = bytes[index];
    }
    return Arrays.copyOf(content, length);
  }

  private void scanUnquotedField(byte[] bytes, int limit) {
    int start = position;
    position = Bytes.findAnyByte(bytes, start, limit, delimiter, (byte) '\n', QUOTE);
    while (position < limit && bytes[position] == QUOTE) {
      hasStrayQuote = true;
      position = Bytes.findAnyByte(bytes, position + 1, limit, delimiter, (byte) '\n', QUOTE);
    }
    int end = position;
    while (isPadded && end > start && bytes[end - 1] == ' ') {
      end--;
    }
    addField(ByteRange.of(start, end));
  }

  /** Returns false if the field has no closing quote. */
  private boolean scanQuotedField(byte[] bytes, int limit) {
    byte escape = usesBackslash ? BACKSLASH : QUOTE;
    boolean isEscaped = false;
    for (int index = position; ; index++) {
      index = Bytes.findAnyByte(bytes, index, limit, QUOTE, escape, QUOTE);
      if (index == limit) {
        return false;
      }
      if (isEscape(bytes, index, limit)) {
        isEscaped = true;
        index++;
      } else if (bytes[index] == QUOTE) {
        addField(ByteRange.of(position, index, isEscaped));
        position = skipSpaces(bytes, index + 1, limit);
        boolean isCrLf =
            position + 1 < limit && bytes[position] == '\r' && bytes[position + 1] == '\n';
        position += isCrLf ? 1 : 0;
        return true;
      }
    }
  }

  private boolean isEscape(byte[] bytes, int index, int limit) {
    return index + 1 < limit
        && bytes[index] == (usesBackslash ? BACKSLASH : QUOTE)
        && (bytes[index + 1] == QUOTE || bytes[index + 1] == bytes[index]);
  }

  private int skipSpaces(byte[] bytes, int index, int limit) {
    while (index < limit && bytes[index] == ' ' && delimiter != ' ') {
      index++;
    }
    return index;
  }

  private void addField(long range) {
    if (fieldCount == ranges.length) {
      ranges = Arrays.copyOf(ranges, 2 * fieldCount);
    }
    ranges[fieldCount++] = range;
  }
}
