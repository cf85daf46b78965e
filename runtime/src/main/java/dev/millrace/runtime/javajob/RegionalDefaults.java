package dev.millrace.runtime.javajob;

import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TimeZone;

/** A JVM's default locales and time zone. */
public record RegionalDefaults(
    Locale locale, Locale formatLocale, Locale displayLocale, TimeZone timeZone) {
  /** What each job instance starts with, whatever an earlier one has set. */
  public static final RegionalDefaults FOR_JOBS =
      new RegionalDefaults(
          Locale.ROOT, Locale.ROOT, Locale.ROOT, TimeZone.getTimeZone(ZoneOffset.UTC));

  /** Returns a copy of the system properties that agrees with {@link #FOR_JOBS}. */
  static Properties createJobProperties() {
    var properties = (Properties) System.getProperties().clone();
    properties.putAll(Map.of("user.timezone", "UTC", "user.language", "", "user.country", ""));
    return properties;
  }

  public static RegionalDefaults readFromJvm() {
    return new RegionalDefaults(
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.FORMAT),
        Locale.getDefault(Locale.Category.DISPLAY),
        TimeZone.getDefault());
  }

  public void applyToJvm() {
    Locale.setDefault(locale);
    Locale.setDefault(Locale.Category.FORMAT, formatLocale);
    Locale.setDefault(Locale.Category.DISPLAY, displayLocale);
    TimeZone.setDefault(timeZone);
  }
}
