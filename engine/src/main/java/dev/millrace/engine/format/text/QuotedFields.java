package dev.millrace.engine.format.text;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.TextLayout.Quoting;

/** Interprets a field that starts with a quote, in a file that is not read as CSV. */
final class QuotedFields {
  private QuotedFields() {}

  /**
   * Returns the {@link ByteRange} of the content of the field {@code bytes[start, end)}. A
   * quotation with text after it is data, because no writer quotes a field so.
   *
   * @throws IllegalArgumentException if the field is quoted in a way that {@code quoting} excludes
   */
  static long findContent(byte[] bytes, int start, int end, Quoting quoting) {
    if (start == end || bytes[start] != '"' || quoting == Quoting.NONE) {
      return ByteRange.of(start, end);
    }
    int firstQuote = Bytes.findByte(bytes, start + 1, end, (byte) '"');
    int quote = firstQuote;
    while (quote + 1 < end && bytes[quote + 1] == '"') {
      quote = Bytes.findByte(bytes, quote + 2, end, (byte) '"');
    }
    if (quote + 1 < end && bytes[quote - 1] != '\\') {
      return ByteRange.of(start, end);
    }
    if (quote + 1 == end && quoting == Quoting.WITHIN_FIELD) {
      return ByteRange.of(start + 1, quote, firstQuote < quote);
    }
    throw new IllegalArgumentException(
        "a field is quoted, unlike the file's first rows; pass --quoting double or backslash to"
            + " remove quotes, or --quoting none to keep them");
  }
}
