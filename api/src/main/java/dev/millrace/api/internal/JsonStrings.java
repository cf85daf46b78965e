package dev.millrace.api.internal;

import java.util.Arrays;
import java.util.HexFormat;

/** The escape sequences of JSON strings. */
public final class JsonStrings {
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_LENGTH = 6;

  private JsonStrings() {}

  /**
   * Returns the length of the escape sequence whose backslash is at {@code index}, or 0 if invalid.
   */
  static int getEscapeLength(byte[] bytes, int index, int end) {
    if (index + 1 < end && ESCAPE_LETTERS.indexOf(bytes[index + 1]) >= 0) {
      return 2;
    }
    if (index + UNICODE_ESCAPE_LENGTH > end || bytes[index + 1] != 'u') {
      return 0;
    }
    for (int digit = 2; digit < UNICODE_ESCAPE_LENGTH; digit++) {
      if (!HexFormat.isHexDigit(bytes[index + digit])) {
        return 0;
      }
    }
    return UNICODE_ESCAPE_LENGTH;
  }

  /** Decodes string content whose syntax has been checked. An unpaired surrogate is an error. */
  public static byte[] unescape(byte[] bytes, int start, int end) {
    byte[] content = new byte[end - start];
    int length = 0;
    int index = start;
    while (index < end) {
      if (bytes[index] != '\\') {
        content[length++] = bytes[index++];
      } else if (bytes[index + 1] != 'u') {
        content[length++] =
            (byte) ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(bytes[index + 1]));
        index += 2;
      } else {
        StringBuilder codeUnits = new StringBuilder();
        while (index < end && bytes[index] == '\\' && bytes[index + 1] == 'u') {
          codeUnits.append(parseCodeUnit(bytes, index));
          index += UNICODE_ESCAPE_LENGTH;
        }
        byte[] encoded = Utf8.encode(codeUnits.toString());
        System.arraycopy(encoded, 0, content, length, encoded.length);
        length += encoded.length;
      }
    }
    return Arrays.copyOf(content, length);
  }

  private static char parseCodeUnit(byte[] bytes, int escapeIndex) {
    int value = 0;
    for (int digit = 2; digit < UNICODE_ESCAPE_LENGTH; digit++) {
      value = (value << 4) | HexFormat.fromHexDigit(bytes[escapeIndex + digit]);
    }
    return (char) value;
  }
}
