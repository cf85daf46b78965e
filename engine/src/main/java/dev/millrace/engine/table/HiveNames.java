package dev.millrace.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Utf8;
import dev.millrace.storage.IncompleteNames;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The spelling of column names and values in {@code COLUMN=VALUE} directories, as in Hive. */
public final class HiveNames {
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

  private static final String ESCAPED_CHARACTERS = "\"#%'*/:=?\\\u007F{[]^";

  private HiveNames() {}

  /** Returns the part of a directory's name after {@code =}. {@code text} must not be empty. */
  public static String formatValue(byte @Nullable [] text) {
    if (text == null) {
      return NULL_VALUE;
    }
    Utf8.checkValid(text, 0, text.length);
    var escaped = new StringBuilder();
    for (char character : new String(text, UTF_8).toCharArray()) {
      if (character < ' ' || ESCAPED_CHARACTERS.indexOf(character) >= 0) {
        escaped.append(escapeCharacter(character));
      } else {
        escaped.append(character);
      }
    }
    String value = escaped.toString();
    if (IncompleteNames.hasMarker(value)) { // A listing would take it for a staging directory.
      value = value.replace(".", escapeCharacter('.'));
    }
    // DuckDB also reads "null", in any letter case, as null.
    return value.equals(NULL_VALUE) || value.equalsIgnoreCase("null")
        ? escapeCharacter(value.charAt(0)) + value.substring(1)
        : value;
  }

  private static String escapeCharacter(char character) {
    return "%" + HexFormat.of().withUpperCase().toHexDigits((byte) character);
  }

  /** Returns a directory's value, or null for Hive's spelling of null. */
  static @Nullable String parseValue(String escaped) {
    return escaped.equals(NULL_VALUE) ? null : unescape(escaped);
  }

  /** Decodes {@code %XX} as UTF-8 bytes. Any other percent sign stands for itself. */
  static String unescape(String escaped) {
    byte[] bytes = escaped.getBytes(UTF_8);
    int length = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == '%'
          && index + 2 < bytes.length
          && HexFormat.isHexDigit(bytes[index + 1])
          && HexFormat.isHexDigit(bytes[index + 2])) {
        int high = HexFormat.fromHexDigit(bytes[++index]);
        bytes[length++] = (byte) (high << 4 | HexFormat.fromHexDigit(bytes[++index]));
      } else {
        bytes[length++] = bytes[index];
      }
    }
    return Utf8.isValid(bytes, 0, length) ? new String(bytes, 0, length, UTF_8) : escaped;
  }
}
