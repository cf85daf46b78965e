package dev.millrace.cli.support;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration such as 500ms, 30s, 10m or 1h30m. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern COMPONENT = Pattern.compile("\\G(\\d{1,7})(ms|s|m|h|d)");

  @Override
  public Duration convert(String text) {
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
      throw new TypeConversionException(
          "expected a duration such as 30s, 10m or 1h30m, but got '" + text + "'");
    }
    return total;
  }
}
