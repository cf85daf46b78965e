package dev.millrace.api.internal;

import java.util.Arrays;

/**
 * Parses CSV records of one dialect, and holds the fields of the latest. A quote opens a field only
 * as its first character other than a space.
 */
public final class CsvParser {
  /**
   * The greatest length of a record that spans lines. It bounds every search for a record's end.
   */
  public static final int MAX_MULTILINE_BYTES = 4 << 20;

  /** The result of a search that needs bytes after its limit. */
  public static final int NEEDS_MORE_BYTES = -1;

  /** The result of a search that found no end. */
  public static final int NO_END = -2;

  /** Without a header, a record that spans lines has at most this many fields. */
  private static final int MAX_MULTILINE_FIELD_COUNT = 4096;

  private static final byte QUOTE = '"';
  private static final byte BACKSLASH = '\\';

  /** How a scan ended. */
  private enum Outcome {
    /** At an LF outside quotes, or at the limit. */
    COMPLETE,
    /** At the limit, inside quotes. */
    OPEN,
    /** At text after a closing quote, or after too many fields. */
    MALFORMED
  }

  private final byte delimiter;
  private final byte escape;
  private final int expectedFieldCount;

  /** The {@link ByteRange} of each field's content. */
  private long[] ranges = new long[16];

  private int fieldCount;
  private int position;
  private boolean hasStrayQuote;
  private boolean hasBackslashBeforeClosingQuote;

  /** Creates a parser of RFC 4180. */
  public CsvParser(char delimiter) {
    this(delimiter, false, 0);
  }

  /**
   * @param usesBackslash whether a backslash in quotes escapes a quote or a backslash
   * @param expectedFieldCount the header's number of fields, or 0
   */
  public CsvParser(char delimiter, boolean usesBackslash, int expectedFieldCount) {
    if (delimiter == '"' || delimiter == '\r' || delimiter == '\n') {
      throw new IllegalArgumentException("a CSV delimiter cannot be a quote or a line terminator");
    }
    this.delimiter = DelimitedFields.checkDelimiter(delimiter);
    this.escape = usesBackslash ? BACKSLASH : QUOTE;
    this.expectedFieldCount = expectedFieldCount;
  }

  /**
   * Parses one record without its terminator, and returns this parser.
   *
   * @throws IllegalArgumentException if the record is malformed
   */
  public CsvParser parseRecord(byte[] bytes, int start, int end) {
    Outcome outcome = scanRecord(bytes, start, end, false, Integer.MAX_VALUE);
    if (isMalformed(outcome, end)) {
      throw new IllegalArgumentException(describeError(outcome) + suggestOption(bytes, start, end));
    }
    return this;
  }

  /** Like {@link #parseRecord}, but returns false if the record is malformed. */
  public boolean tryParseRecord(byte[] bytes, int start, int end) {
    return !isMalformed(scanRecord(bytes, start, end, false, Integer.MAX_VALUE), end);
  }

  private boolean isMalformed(Outcome outcome, int end) {
    return outcome != Outcome.COMPLETE
        || position < end
        || (hasStrayQuote && hasBackslashBeforeClosingQuote);
  }

  public char getDelimiter() {
    return (char) delimiter;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  /** Returns whether an unquoted field of the latest record holds a quote, as in {@code 27" TV}. */
  public boolean hasStrayQuote() {
    return hasStrayQuote;
  }

  /** Returns the {@link ByteRange} of a field's content in the latest record. */
  public long getField(int index) {
    if (index < 0 || index >= fieldCount) {
      throw DelimitedFields.createAbsentFieldError(index, fieldCount, delimiter);
    }
    return ranges[index];
  }

  /** Returns the content of a quoted field whose range is marked as escaped. */
  public byte[] unescapeField(byte[] bytes, long range) {
    int end = ByteRange.getEnd(range);
    byte[] content = new byte[end - ByteRange.getStart(range)];
    int length = 0;
    for (int index = ByteRange.getStart(range); index < end; index++) {
      index += isEscape(bytes, index, end) ? 1 : 0;
      content[length++] = bytes[index];
    }
    return Arrays.copyOf(content, length);
  }

  /**
   * Returns the index of the LF that ends the record at {@code start}, or {@link
   * #NEEDS_MORE_BYTES}. A line with an open field is a record by itself, and a malformed one,
   * unless later lines complete it with the expected number of fields.
   *
   * @param limit the index after an LF
   * @param isLastLimit whether no record continues after {@code limit}
   */
  public int findRecordEnd(byte[] bytes, int start, int limit, boolean isLastLimit) {
    int index = Bytes.findAnyByte(bytes, start, limit, (byte) '\n', QUOTE, QUOTE);
    if (bytes[index] == '\n') {
      return index;
    }
    int end = findEnd(bytes, start, limit, isLastLimit, false);
    return end == NO_END ? Bytes.findByte(bytes, index, limit, (byte) '\n') : end;
  }

  /**
   * Assumes that the line at {@code start} continues a quoted field, and returns the index of the
   * LF that would end its record. {@link #NO_END} proves that the line starts a record instead.
   */
  public int findContinuationEnd(byte[] bytes, int start, int limit, boolean isLastLimit) {
    return findEnd(bytes, start, limit, isLastLimit, true);
  }

  private int findEnd(
      byte[] bytes, int start, int limit, boolean isLastLimit, boolean startsInQuotes) {
    int scanLimit = start + Math.min(limit - start, MAX_MULTILINE_BYTES);
    int maxFieldCount = expectedFieldCount > 0 ? expectedFieldCount : MAX_MULTILINE_FIELD_COUNT;
    Outcome outcome = scanRecord(bytes, start, scanLimit, startsInQuotes, maxFieldCount);
    if (outcome == Outcome.OPEN && !isLastLimit && scanLimit - start < MAX_MULTILINE_BYTES) {
      return NEEDS_MORE_BYTES;
    }
    boolean isRecord =
        outcome == Outcome.COMPLETE
            && position < scanLimit
            && (startsInQuotes || expectedFieldCount == 0 || fieldCount == expectedFieldCount);
    return isRecord ? position : NO_END;
  }

  private Outcome scanRecord(
      byte[] bytes, int start, int limit, boolean startsInQuotes, int maxFieldCount) {
    position = start;
    fieldCount = 0;
    hasStrayQuote = false;
    hasBackslashBeforeClosingQuote = false;
    for (boolean isQuoted = startsInQuotes; fieldCount < maxFieldCount; isQuoted = false) {
      if (!isQuoted) {
        int afterSpaces = skipSpaces(bytes, position, limit);
        isQuoted = afterSpaces < limit && bytes[afterSpaces] == QUOTE;
        position = isQuoted ? afterSpaces + 1 : position;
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

  private void scanUnquotedField(byte[] bytes, int limit) {
    int start = position;
    position = Bytes.findAnyByte(bytes, start, limit, delimiter, (byte) '\n', QUOTE);
    while (position < limit && bytes[position] == QUOTE) {
      hasStrayQuote = true;
      position = Bytes.findAnyByte(bytes, position + 1, limit, delimiter, (byte) '\n', QUOTE);
    }
    addField(ByteRange.of(start, position));
  }

  /** Returns false if the field has no closing quote. */
  private boolean scanQuotedField(byte[] bytes, int limit) {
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
        hasBackslashBeforeClosingQuote |=
            escape == QUOTE && index > position && bytes[index - 1] == BACKSLASH;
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
        && bytes[index] == escape
        && (bytes[index + 1] == QUOTE || bytes[index + 1] == escape);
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

  private String describeError(Outcome outcome) {
    if (outcome == Outcome.OPEN) {
      return "a CSV line has an unbalanced quote: it is truncated, or it starts a record of several"
          + " lines that is malformed, longer than 4 MiB or read without --input-format csv";
    }
    return "the CSV field at index "
        + (fieldCount - 1)
        + (outcome == Outcome.MALFORMED || hasBackslashBeforeClosingQuote
            ? " has text after its closing quote"
            : " has a line feed outside quotes");
  }

  private String suggestOption(byte[] bytes, int start, int end) {
    byte otherEscape = escape == QUOTE ? BACKSLASH : QUOTE;
    return Bytes.contains(bytes, start, end, new byte[] {otherEscape, QUOTE})
        ? "; if %c\" is an escaped quote in this file, pass --quoting %s"
            .formatted((char) otherEscape, escape == QUOTE ? "backslash" : "double")
        : delimiter == '\t' ? "; if quotes are data in this file, pass --quoting none" : "";
  }
}
