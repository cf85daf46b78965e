package dev.millrace.api;

import dev.millrace.api.internal.CsvParser;

/**
 * The engine's access to the bytes of a {@link Text} without copying. Jobs cannot load this class.
 */
public final class TextAccess {
  private TextAccess() {}

  /** Returns a view of a range that is valid UTF-8 and that is never modified. */
  public static Text wrapBytes(byte[] bytes, int start, int end) {
    return new Text(bytes, start, end);
  }

  /**
   * Returns the content of a CSV field, given as a {@code ByteRange}, unescaped by {@code parser}.
   */
  public static Text wrapCsvField(byte[] bytes, long range, CsvParser parser) {
    return Text.wrapCsvField(bytes, range, parser);
  }

  /** Returns the content of a JSON value, given as a {@code ByteRange}, unescaped. */
  public static Text wrapJsonValue(byte[] bytes, long range) {
    return Text.wrapJsonValue(bytes, range);
  }

  public static byte[] getBytes(Text text) {
    return text.bytes;
  }

  public static int getStart(Text text) {
    return text.start;
  }

  public static int getEnd(Text text) {
    return text.end;
  }
}
