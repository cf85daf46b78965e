package dev.millrace.api.internal;

import dev.millrace.api.internal.CsvScanner.Outcome;

/**
 * Parses CSV records, and holds the fields of the latest. A quote opens a field only as its first
 * character other than a space. A record that follows RFC 4180 is read by it. Any other is read
 * with backslash escapes, as Spark and MySQL write them, if that gives the expected number of
 * fields.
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

  private static final byte[] ESCAPED_QUOTE = {'\\', '"'};

  private final byte delimiter;
  private final int expectedFieldCount;
  private final CsvScanner doubling;
  private final CsvScanner backslash;
  private CsvScanner result;

  public CsvParser(char delimiter) {
    this(delimiter, false, 0);
  }

  /**
   * @param isPadded whether spaces around a field are not part of it
   * @param expectedFieldCount the header's number of fields, or 0
   */
  public CsvParser(char delimiter, boolean isPadded, int expectedFieldCount) {
    if (delimiter == '"' || delimiter == '\r' || delimiter == '\n') {
      throw new IllegalArgumentException("a CSV delimiter cannot be a quote or a line terminator");
    }
    this.delimiter = DelimitedFields.checkDelimiter(delimiter);
    this.expectedFieldCount = expectedFieldCount;
    doubling = new CsvScanner(this.delimiter, isPadded, false);
    backslash = new CsvScanner(this.delimiter, isPadded, true);
    result = doubling;
  }

  /**
   * Parses one record without its terminator, and returns this parser.
   *
   * @throws IllegalArgumentException if the record is malformed
   */
  public CsvParser parseRecord(byte[] bytes, int start, int end) {
    Outcome outcome = selectResult(bytes, start, end);
    if (outcome == Outcome.OPEN) {
      throw new UnbalancedQuoteException();
    }
    if (outcome == Outcome.MALFORMED || result.position < end) {
      throw new IllegalArgumentException(
          "the CSV field at index "
              + (result.fieldCount - 1)
              + (outcome == Outcome.MALFORMED
                  ? " has text after its closing quote"
                  : " has a line feed outside quotes"));
    }
    return this;
  }

  /** Returns whether a line, without its terminator, may be the first or last of several. */
  public boolean mayBeFragment(byte[] bytes, int start, int end) {
    return selectResult(bytes, start, end) == Outcome.OPEN
        || (!result.usesBackslash && Bytes.countByte(bytes, start, end, (byte) '"') % 2 != 0);
  }

  /** Returns whether the latest record was read with backslash escapes. */
  public boolean hasBackslashEscapes() {
    return result.usesBackslash;
  }

  public int getFieldCount() {
    return result.fieldCount;
  }

  /** Returns the {@link ByteRange} of a field's content in the latest record. */
  public long getField(int index) {
    if (index < 0 || index >= result.fieldCount) {
      throw DelimitedFields.createAbsentFieldError(index, result.fieldCount, delimiter);
    }
    return result.ranges[index];
  }

  /** Returns the content of an escaped field of the latest record. */
  public byte[] unescapeField(byte[] bytes, long range) {
    return result.unescapeField(bytes, ByteRange.getStart(range), ByteRange.getEnd(range));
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
    int lineFeed = Bytes.findAnyByte(bytes, start, limit, (byte) '\n', (byte) '"', (byte) '"');
    if (bytes[lineFeed] == '\n') {
      return lineFeed;
    }
    lineFeed = Bytes.findByte(bytes, lineFeed, limit, (byte) '\n');
    int lineEnd = bytes[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
    int end = NO_END;
    if (selectResult(bytes, start, lineEnd) != Outcome.COMPLETE
        || (result.hasStrayQuote && !hasExpectedFieldCount(result))) {
      end = findMultilineEnd(bytes, start, limit, isLastLimit, false);
    } else if (result.usesBackslash) {
      // The line may also start a record that follows RFC 4180, which takes precedence.
      end = scanMultiline(doubling, bytes, start, limit, isLastLimit, false);
      end = (end >= 0 && doubling.hasStrayQuote) ? NO_END : end;
    }
    return end == NO_END ? lineFeed : end;
  }

  /**
   * Assumes that the line at {@code start} continues a quoted field, and returns the index of the
   * LF that would end its record. {@link #NO_END} proves that the line starts a record instead.
   */
  public int findContinuationEnd(byte[] bytes, int start, int limit, boolean isLastLimit) {
    return findMultilineEnd(bytes, start, limit, isLastLimit, true);
  }

  private int findMultilineEnd(
      byte[] bytes, int start, int limit, boolean isLastLimit, boolean startsInQuotes) {
    int end = scanMultiline(doubling, bytes, start, limit, isLastLimit, startsInQuotes);
    return end == NO_END
        ? scanMultiline(backslash, bytes, start, limit, isLastLimit, startsInQuotes)
        : end;
  }

  private int scanMultiline(
      CsvScanner scanner,
      byte[] bytes,
      int start,
      int limit,
      boolean isLastLimit,
      boolean startsInQuotes) {
    int scanLimit = start + Math.min(limit - start, MAX_MULTILINE_BYTES);
    int maxFieldCount = expectedFieldCount > 0 ? expectedFieldCount : MAX_MULTILINE_FIELD_COUNT;
    Outcome outcome = scanner.scanRecord(bytes, start, scanLimit, startsInQuotes, maxFieldCount);
    if (outcome == Outcome.OPEN && !isLastLimit && scanLimit - start < MAX_MULTILINE_BYTES) {
      return NEEDS_MORE_BYTES;
    }
    boolean isRecord =
        outcome == Outcome.COMPLETE
            && scanner.position < scanLimit
            && (startsInQuotes || hasExpectedFieldCount(scanner));
    return isRecord ? scanner.position : NO_END;
  }

  private Outcome selectResult(byte[] bytes, int start, int end) {
    result = doubling;
    Outcome outcome = doubling.scanRecord(bytes, start, end, false, Integer.MAX_VALUE);
    if ((outcome != Outcome.COMPLETE || doubling.hasStrayQuote || doubling.position < end)
        && Bytes.contains(bytes, start, end, ESCAPED_QUOTE)
        && backslash.scanRecord(bytes, start, end, false, Integer.MAX_VALUE) == Outcome.COMPLETE
        && hasExpectedFieldCount(backslash)) {
      result = backslash;
      return Outcome.COMPLETE;
    }
    return outcome;
  }

  private boolean hasExpectedFieldCount(CsvScanner scanner) {
    return expectedFieldCount == 0 || scanner.fieldCount == expectedFieldCount;
  }
}
