package dev.millrace.protocol.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One key of the configuration file.
 *
 * @param defaultText the value of an absent key, as it would be written; null if there is none
 * @param parser throws {@link IllegalArgumentException} for an invalid value
 */
public record ConfigKey<T>(String name, @Nullable String defaultText, Function<String, T> parser) {
  private static final Pattern DURATION_PART = Pattern.compile("\\G(\\d{1,7})(ms|s|m|h|d)");

  /** Parses a duration such as 500ms, 30s, 10m or 1h30m. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION_PART.matcher(text);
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

  static ConfigKey<String> ofText(String name, @Nullable String defaultText) {
    return new ConfigKey<>(name, defaultText, text -> text);
  }

  static ConfigKey<Boolean> ofFlag(String name) {
    return ofFlag(name, "false");
  }

  static ConfigKey<Boolean> ofFlag(String name, @Nullable String defaultText) {
    return new ConfigKey<>(
        name,
        defaultText,
        text ->
            switch (text) {
              case "true" -> true;
              case "false" -> false;
              default ->
                  throw new IllegalArgumentException(
                      "expected true or false, but got '" + text + "'");
            });
  }

  /** Accepts a name or an IP address, and does not look it up. */
  static ConfigKey<String> ofHost(String name, @Nullable String defaultText) {
    return new ConfigKey<>(
        name,
        defaultText,
        text -> {
          if (!text.matches(
              "[\\w.-]+|\\[?\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:.]*(%[\\w.-]+)?]?")) {
            throw new IllegalArgumentException(
                "expected a host name or an IP address without a port, but got '" + text + "'");
          }
          return text;
        });
  }

  /** Accepts a URI or a local path. */
  static ConfigKey<String> ofUri(String name) {
    return new ConfigKey<>(
        name,
        null,
        text -> {
          if (text.matches("(?i)(hdfs|viewfs|file|s3a?)(;?//|:[^/]).*")) {
            throw new IllegalArgumentException(
                "expected SCHEME://... or a path, but got '" + text + "'");
          }
          return UserPaths.expandHome(text);
        });
  }

  static ConfigKey<Path> ofPath(String name) {
    return new ConfigKey<>(name, null, UserPaths::parsePath);
  }

  static ConfigKey<Integer> ofInteger(
      String name, @Nullable String defaultText, int minimum, int maximum) {
    return new ConfigKey<>(
        name,
        defaultText,
        text -> {
          if (text.matches("[0-9]{1,9}")) {
            int value = Integer.parseInt(text);
            if (value >= minimum && value <= maximum) {
              return value;
            }
          }
          throw new IllegalArgumentException(
              "expected an integer from "
                  + minimum
                  + " to "
                  + maximum
                  + ", but got '"
                  + text
                  + "'");
        });
  }

  static ConfigKey<Integer> ofPort(String name, @Nullable String defaultText) {
    return ofInteger(name, defaultText, 0, 65535);
  }

  static ConfigKey<Long> ofBytes(String name, @Nullable String defaultText, long minimumBytes) {
    return new ConfigKey<>(
        name,
        defaultText,
        text -> {
          long bytes = ByteSizes.parseBytes(text);
          if (bytes < minimumBytes) {
            throw new IllegalArgumentException(
                "expected at least "
                    + ByteSizes.formatBytes(minimumBytes)
                    + ", but got '"
                    + text
                    + "'");
          }
          return bytes;
        });
  }
}
