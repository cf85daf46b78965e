package dev.millrace.cli.support;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;

/** Formats values for a terminal. */
public final class Formats {
  private Formats() {}

  public static String formatCount(long count) {
    StringBuilder digits = new StringBuilder(Long.toString(count));
    for (int index = digits.length() - 3; index > (count < 0 ? 1 : 0); index -= 3) {
      digits.insert(index, ',');
    }
    return digits.toString();
  }

  /** Returns, for example, "1 file" or "2,000 files". */
  public static String formatCount(long count, String singularNoun) {
    return formatCount(count) + " " + singularNoun + (count == 1 ? "" : "s");
  }

  public static String formatDuration(long millis) {
    long seconds = millis / 1000;
    if (seconds == 0) {
      return millis + "ms";
    }
    if (seconds < 60) {
      return seconds + "." + (millis % 1000 / 100) + "s";
    }
    if (seconds < 3600) {
      return (seconds / 60) + "m " + (seconds % 60) + "s";
    }
    return (seconds / 3600) + "h " + (seconds / 60 % 60) + "m";
  }

  public static String formatTime(long epochMillis) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss")
        .format(Instant.ofEpochMilli(epochMillis).atZone(ZoneId.systemDefault()));
  }

  public static String formatPercent(double fraction) {
    return (int) (fraction * 100) + "%";
  }

  /**
   * Makes control characters other than tab and line feed visible, so no terminal interprets them.
   */
  public static String escapeControlCharacters(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character) && character != '\n' && character != '\t') {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
