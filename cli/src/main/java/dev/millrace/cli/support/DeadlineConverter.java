package dev.millrace.cli.support;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a time of day (its next occurrence), a duration from now, or an ISO 8601 time. */
public final class DeadlineConverter implements ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    return parseDeadline(text, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  static Instant parseDeadline(String text, ZonedDateTime now) {
    try {
      if (text.contains("T")) {
        Instant time =
            Instant.from(DateTimeFormatter.ISO_DATE_TIME.withZone(now.getZone()).parse(text));
        return Instant.ofEpochMilli(time.toEpochMilli()); // The API's range.
      }
      if (text.contains(":")) {
        LocalTime time = LocalTime.parse(text.indexOf(':') == 1 ? "0" + text : text);
        ZonedDateTime today = now.with(time);
        return (today.isAfter(now) ? today : now.plusDays(1).with(time)).toInstant();
      }
      return now.toInstant().plus(new DurationConverter().convert(text));
    } catch (DateTimeException | ArithmeticException | TypeConversionException e) {
      throw new TypeConversionException(
          "expected a time such as 06:00, 90m or 2027-01-08T06:00:00Z, but got '" + text + "'");
    }
  }
}
