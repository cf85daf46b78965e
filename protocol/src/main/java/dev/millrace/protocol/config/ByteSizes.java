package dev.millrace.protocol.config;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats byte counts. Every unit is a power of 1,024. */
public final class ByteSizes {
  private static final String UNIT_PREFIXES = "KMGT";
  private static final Pattern SIZE = Pattern.compile("([0-9]+(?:\\.[0-9]+)?) ?(?:([KMGT])I?)?B?");

  private ByteSizes() {}

  /** Parses sizes such as {@code 4096}, {@code 512m}, {@code 1.5GB} and {@code 64 MiB}. */
  public static long parseBytes(String text) {
    Matcher matcher = SIZE.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (matcher.matches()) {
      String prefix = matcher.group(2);
      int shift = prefix == null ? 0 : 10 * (UNIT_PREFIXES.indexOf(prefix) + 1);
      BigDecimal bytes = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(1L << shift));
      if (bytes.toBigInteger().bitLength() < Long.SIZE) {
        return bytes.longValue();
      }
    }
    throw new IllegalArgumentException(
        "expected a size such as 512m or 2g, but got '" + text + "'");
  }

  /** Formats {@code bytes} for a message, such as {@code 1.5 GiB}. */
  public static String formatBytes(long bytes) {
    if (bytes < 1024) {
      return bytes + " B";
    }
    int exponent = Math.min((63 - Long.numberOfLeadingZeros(bytes)) / 10, UNIT_PREFIXES.length());
    double value = (double) bytes / (1L << (10 * exponent));
    return String.format(Locale.ROOT, "%.1f %ciB", value, UNIT_PREFIXES.charAt(exponent - 1));
  }
}
