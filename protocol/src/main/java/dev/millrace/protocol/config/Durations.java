package dev.millrace.protocol.config;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The syntax of durations in settings and options. */
public final class Durations {
  private static final Pattern COMPONENT = Pattern.compile("\\G(\\d{1,7})(ms|s|m|h|d)");

  private Durations() {}

  /** Parses a duration such as 500ms, 30s, 10m or 1h30m. */
  public static Duration parseDuration(String text) {
    Matcher matcher = COMPONENT.matcher(text);
    Duration total = Duration.ZERO;
    int end = 0;
    while (matcher.find()) {
      long amount = Long.parseLong(matcher.group(1));
      total =
          switch (matcher.group(2)) {
            case "ms" -> total.plusMillis(amount);
            case "s" -> total.plusSeconds(amount);
            case "m" -> total.plusMinutes(amount);
            case "h" -> total.plusHours(amount);
            default -> total.plusDays(amount);
          };
      end = matcher.end();
    }
    if (end == 0 || end != text.length()) {
      throw new IllegalArgumentException(
          "expected a duration such as 30s, 10m or 1h30m, but got '" + text + "'");
    }
    return total;
  }
}
