package dev.millrace.api.internal;

import java.util.Arrays;

/**
 * Finds the fields of one RFC 4180 line. The whole line is checked, whichever field is requested.
 * Paired quotes inside an unquoted field are ordinary characters.
 */
public final class CsvFields {
  private static final byte QUOTE = '"';

  private CsvFields() {}

  /** Returns the range at {@code index} of a result of {@link #findFields}. */
  public static long selectField(long[] ranges, char delimiter, int index) {
    if (index < 0 || index >= ranges.length) {
      throw DelimitedFields.createAbsentFieldError(index, ranges.length, (byte) delimiter);
    }
    return ranges[index];
  }

  /** Returns the {@link ByteRange} of each field's content. */
  public static long[] findFields(byte[] bytes, int start, int end, char delimiter) {
    byte separator = checkDelimiter(delimiter);
    if (hasOddQuoteCount(bytes, start, end)) {
      throw new UnbalancedQuoteException();
    }
    long[] ranges = new long[16];
    int fieldCount = 0;
    int position = start;
    while (position <= end) {
      boolean isQuoted = position < end && bytes[position] == QUOTE;
      long range =
          isQuoted
              ? findQuotedContent(bytes, position + 1, end)
              : ByteRange.of(position, Bytes.findByte(bytes, position, end, separator));
      int fieldEnd = ByteRange.getEnd(range) + (isQuoted ? 1 : 0);
      if (fieldEnd < end && bytes[fieldEnd] != separator) {
        throw new IllegalArgumentException(
            "the CSV field at index " + fieldCount + " has text after its closing quote");
      }
      if (!isQuoted && hasOddQuoteCount(bytes, position, fieldEnd)) {
        throw new IllegalArgumentException(
            "the CSV field at index " + fieldCount + " has text before its opening quote");
      }
      if (fieldCount == ranges.length) {
        ranges = Arrays.copyOf(ranges, 2 * fieldCount);
      }
      ranges[fieldCount++] = range;
      position = fieldEnd + 1;
    }
    return Arrays.copyOf(ranges, fieldCount);
  }

  public static byte checkDelimiter(char delimiter) {
    if (delimiter == QUOTE || delimiter == '\r' || delimiter == '\n') {
      throw new IllegalArgumentException("a CSV delimiter cannot be a quote or a line terminator");
    }
    return DelimitedFields.checkDelimiter(delimiter);
  }

  /** Replaces each pair of quotes in a quoted field's content by one. */
  public static byte[] unescape(byte[] bytes, int start, int end) {
    byte[] content = new byte[end - start];
    int length = 0;
    int index = start;
    while (index < end) {
      content[length++] = bytes[index];
      index += bytes[index] == QUOTE ? 2 : 1;
    }
    return Arrays.copyOf(content, length);
  }

  private static long findQuotedContent(byte[] bytes, int start, int end) {
    boolean isEscaped = false;
    int quoteIndex = Bytes.findByte(bytes, start, end, QUOTE);
    while (quoteIndex + 1 < end && bytes[quoteIndex + 1] == QUOTE) {
      isEscaped = true;
      quoteIndex = Bytes.findByte(bytes, quoteIndex + 2, end, QUOTE);
    }
    // The line and all earlier fields have even quote counts, so the closing quote exists.
    return ByteRange.of(start, quoteIndex, isEscaped);
  }

  /** Returns true for the first and for the last line of a record that spans several lines. */
  private static boolean hasOddQuoteCount(byte[] bytes, int start, int end) {
    return Bytes.countByte(bytes, start, end, QUOTE) % 2 != 0;
  }
}
