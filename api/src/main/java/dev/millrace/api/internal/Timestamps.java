package dev.millrace.api.internal;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;

/**
 * Parses timestamps and dates. ISO 8601 in UTC is parsed here, a word at a time, and every other
 * spelling by {@link TimestampScanner}.
 */
public final class Timestamps {
  static final int SECONDS_PER_DAY = 86_400;

  /** What {@link #computeEpochDay} returns for a date that does not exist. */
  static final int INVALID_DAY = Integer.MIN_VALUE;

  private static final int DATE_LENGTH = "2027-01-07".length();
  private static final int SECONDS_END = "2027-01-07T00:10:00".length();
  private static final int MAX_FRACTION_DIGITS = 9;

  // Each template is eight characters in little-endian order, with '0' for a digit. Adding its
  // limits to the XOR of template and text sets the high bit of each byte that does not match.
  private static final long MONTH_TEMPLATE = 0x2D30302D30303030L; // 0000-00-
  private static final long MONTH_LIMITS = 0x7F76767F76767676L;
  private static final long TIME_TEMPLATE = 0x30303A30303A3030L; // 00:00:00
  private static final long TIME_LIMITS = 0x76767F76767F7676L;

  private static final int[] NANOS_PER_UNIT = {
    0, 100_000_000, 10_000_000, 1_000_000, 100_000, 10_000, 1000, 100, 10, 1
  };
  private static final byte[] DAYS_IN_MONTH = {0, 31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};

  /** The days from 1 March to the first of each month; January and February end the year. */
  private static final short[] DAYS_SINCE_MARCH = {
    0, 306, 337, 0, 31, 61, 92, 122, 153, 184, 214, 245, 275
  };

  private Timestamps() {}

  /**
   * Parses a timestamp, as {@code Text.parseInstant} documents.
   *
   * @throws DateTimeParseException with the cause
   */
  public static Instant parseInstant(byte[] bytes, int start, int end) {
    long epochSecond = end - start < SECONDS_END ? Long.MIN_VALUE : parseIsoSeconds(bytes, start);
    int nanos = epochSecond == Long.MIN_VALUE ? -1 : parseUtcNanos(bytes, start + SECONDS_END, end);
    if (nanos < 0) {
      Instant scanned = new TimestampScanner(bytes, start, end).scanInstant();
      epochSecond = scanned.getEpochSecond();
      nanos = scanned.getNano();
    }
    // One allocation site for both paths, so that escape analysis can remove the result.
    return Instant.ofEpochSecond(epochSecond, nanos);
  }

  /**
   * Parses a date, as {@code Text.parseDate} documents.
   *
   * @throws DateTimeParseException with the cause
   */
  public static LocalDate parseDate(byte[] bytes, int start, int end) {
    long epochDay = end - start == DATE_LENGTH ? parseIsoDay(bytes, start) : INVALID_DAY;
    if (epochDay == INVALID_DAY) {
      epochDay = new TimestampScanner(bytes, start, end).scanEpochDay();
    }
    return LocalDate.ofEpochDay(epochDay);
  }

  /** Returns whether the text is a valid timestamp of the form {@code 2027-01-07T00:10:00Z}. */
  public static boolean isIsoUtc(byte[] bytes, int start, int end) {
    return end - start >= SECONDS_END
        && bytes[start + DATE_LENGTH] == 'T'
        && parseIsoSeconds(bytes, start) != Long.MIN_VALUE
        && parseUtcNanos(bytes, start + SECONDS_END, end) >= 0;
  }

  /** Returns a timestamp in the form of {@link #isIsoUtc}. */
  public static byte[] convertToIsoUtc(byte[] bytes, int start, int end) {
    String text = parseInstant(bytes, start, end).toString();
    if (!Character.isDigit(text.charAt(0))) {
      throw new DateTimeParseException("the year of " + text + " is not 0 to 9999", text, 0);
    }
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  /** Returns the length of an ISO 8601 timestamp that ends with the field of {@code unit}. */
  public static int getIsoLength(ChronoUnit unit) {
    // Unlike a switch, these comparisons are folded by the JIT for a constant unit.
    if (unit == ChronoUnit.HOURS) {
      return "2027-01-07T00".length();
    } else if (unit == ChronoUnit.DAYS) {
      return DATE_LENGTH;
    } else if (unit == ChronoUnit.MINUTES) {
      return "2027-01-07T00:10".length();
    } else if (unit == ChronoUnit.SECONDS) {
      return SECONDS_END;
    } else if (unit == ChronoUnit.MONTHS) {
      return "2027-01".length();
    } else if (unit == ChronoUnit.YEARS) {
      return "2027".length();
    }
    throw new IllegalArgumentException("a timestamp's text has no field of " + unit);
  }

  /** Returns the day of a date in the years 0 to 9999, or {@link #INVALID_DAY}. */
  static int computeEpochDay(int year, int month, int day) {
    if (month < 1 || month > 12 || day < 1 || day > DAYS_IN_MONTH[month]) {
      return INVALID_DAY;
    }
    if (month == 2 && day == 29 && (year % 4 != 0 || (year % 100 == 0 && year % 400 != 0))) {
      return INVALID_DAY;
    }
    // Counted from 1 March of the year -400, so that no operand is negative.
    int years = year + (month <= 2 ? 399 : 400);
    int centuries = years / 100;
    int leapDays = (years >> 2) - centuries + (centuries >> 2);
    return 365 * years + leapDays + DAYS_SINCE_MARCH[month] + day - 865_566;
  }

  /** Returns the day of {@code 2027-01-07}, or {@link #INVALID_DAY}. */
  private static int parseIsoDay(byte[] bytes, int start) {
    long digits = Bytes.readWord(bytes, start) ^ MONTH_TEMPLATE;
    int dayTens = bytes[start + 8] - '0';
    int dayUnits = bytes[start + 9] - '0';
    if (!matchesTemplate(digits, MONTH_LIMITS) || (dayTens | dayUnits | (9 - dayUnits)) < 0) {
      return INVALID_DAY;
    }
    long pairs = combineDigitPairs(digits);
    return computeEpochDay(
        100 * getByte(pairs, 0) + getByte(pairs, 2), getByte(pairs, 5), 10 * dayTens + dayUnits);
  }

  /** Returns the second of {@code 2027-01-07T00:10:00} in UTC, or {@code Long.MIN_VALUE}. */
  private static long parseIsoSeconds(byte[] bytes, int start) {
    int epochDay = parseIsoDay(bytes, start);
    byte separator = bytes[start + DATE_LENGTH];
    long digits = Bytes.readWord(bytes, start + DATE_LENGTH + 1) ^ TIME_TEMPLATE;
    long pairs = combineDigitPairs(digits);
    int hour = getByte(pairs, 0);
    int minute = getByte(pairs, 3);
    int second = getByte(pairs, 6);
    if (epochDay == INVALID_DAY
        || (separator != 'T' && separator != ' ')
        || !matchesTemplate(digits, TIME_LIMITS)
        || ((23 - hour) | (59 - minute) | (59 - second)) < 0) {
      return Long.MIN_VALUE;
    }
    return (long) epochDay * SECONDS_PER_DAY + (3600 * hour + 60 * minute + second);
  }

  /** Returns the nanoseconds of an optional fraction and an optional Z, or -1 for other text. */
  private static int parseUtcNanos(byte[] bytes, int start, int end) {
    int fractionEnd = bytes[end - 1] == 'Z' ? end - 1 : end;
    if (fractionEnd == start) {
      return 0;
    }
    int digitCount = fractionEnd - start - 1;
    if (bytes[start] != '.' || digitCount < 1 || digitCount > MAX_FRACTION_DIGITS) {
      return -1;
    }
    long fraction = Numbers.parseDigits(bytes, start + 1, fractionEnd);
    return fraction < 0 ? -1 : (int) fraction * NANOS_PER_UNIT[digitCount];
  }

  private static boolean matchesTemplate(long digits, long limits) {
    return ((digits | (digits + limits)) & Bytes.HIGH_BITS) == 0;
  }

  /** Replaces each byte by the two-digit number that starts at it. */
  private static long combineDigitPairs(long digits) {
    return digits * 10 + (digits >>> 8);
  }

  private static int getByte(long word, int index) {
    return (int) (word >>> (8 * index)) & 0xFF;
  }
}
