package dev.millrace.api.internal;

/** Finds fields that one ASCII character separates, without quoting. */
public final class DelimitedFields {
  private DelimitedFields() {}

  /** Returns the {@link ByteRange} of the field at {@code index}. */
  public static long findField(byte[] bytes, int start, int end, char delimiter, int index) {
    byte separator = checkDelimiter(delimiter);
    int fieldCount = 0;
    int fieldStart = start;
    while (fieldStart <= end) {
      int fieldEnd = Bytes.findByte(bytes, fieldStart, end, separator);
      if (fieldCount++ == index) {
        return ByteRange.of(fieldStart, fieldEnd);
      }
      fieldStart = fieldEnd + 1;
    }
    throw createAbsentFieldError(index, fieldCount, separator);
  }

  public static byte checkDelimiter(char delimiter) {
    if (delimiter >= 0x80) {
      throw new IllegalArgumentException("delimiter '" + delimiter + "' is not an ASCII character");
    }
    return (byte) delimiter;
  }

  static IllegalArgumentException createAbsentFieldError(
      int index, int fieldCount, byte separator) {
    return new IllegalArgumentException(
        "no field at index "
            + index
            + ": found "
            + fieldCount
            + (fieldCount == 1 ? " field" : " fields")
            + " with delimiter "
            + Utf8.quoteExcerpt(new byte[] {separator}, 0, 1));
  }
}
