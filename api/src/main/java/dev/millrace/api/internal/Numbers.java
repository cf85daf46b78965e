package dev.millrace.api.internal;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Strict parsers of ASCII decimal numbers: no spaces, digit grouping, suffixes or hexadecimal. */
public final class Numbers {
  /** Bounds the length and the scale of a decimal, on which the cost of arithmetic depends. */
  private static final int MAX_DECIMAL_DIGITS = 10_000;

  /** Every integer with this many digits, and every power of ten up to it, is an exact double. */
  private static final int MAX_EXACT_DIGITS = 15;

  /** Every integer with this many digits fits in a long. */
  private static final int MAX_LONG_DIGITS = 18;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
  };

  private Numbers() {}

  /**
   * Returns a decimal that equals {@code BigDecimal.valueOf(unscaled, scale)}. That method may
   * return a cached object, which keeps escape analysis from removing the others.
   */
  public static BigDecimal createDecimal(long unscaled, int scale) {
    return scale == Integer.MIN_VALUE
        ? BigDecimal.valueOf(unscaled, scale)
        : new BigDecimal(unscaled).scaleByPowerOfTen(-scale);
  }

  /** Parses an integer in any notation that is exact, such as {@code 12.0} or {@code 1.2E+1}. */
  public static long parseLong(byte[] bytes, int start, int end) {
    long value = parseWordOfDigits(bytes, start, end);
    return value >= 0 ? value : parseGeneralLong(bytes, start, end);
  }

  private static long parseGeneralLong(byte[] bytes, int start, int end) {
    int digitsStart = skipSign(bytes, start, end);
    int digitsEnd = skipDigits(bytes, digitsStart, end);
    if (digitsEnd == end || !isDecimal(bytes, start, end)) {
      return parseSignedLong(bytes, start, end);
    }
    int digitCount = digitsEnd - digitsStart;
    if (digitCount >= 1
        && digitCount <= 3
        && bytes[digitsStart] != '0'
        && end - digitsEnd == ".000".length()
        && skipDigits(bytes, digitsEnd + 1, end) == end
        && bytes[digitsEnd] == '.') {
      throw createError("a long, because its point may separate thousands", bytes, start, end);
    }
    BigDecimal decimal = parseBigDecimal(bytes, start, end);
    try {
      long value = decimal.longValueExact();
      if (mayBeRounded(value, decimal.scale(), bytes, start, end)) {
        throw createError(
            "a long, because a double or a spreadsheet may have rounded it", bytes, start, end);
      }
      return value;
    } catch (ArithmeticException exception) {
      throw createError("a long", bytes, start, end);
    }
  }

  /**
   * Python prints a double without an exponent below 1e16. Excel saves 123456789012 as 1.23457E+11.
   */
  private static boolean mayBeRounded(long value, int scale, byte[] bytes, int start, int end) {
    double magnitude = Math.abs((double) value);
    if (magnitude < (scale < 0 ? 1e11 : 0x1p53)) {
      return false;
    }
    String text = new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
    return magnitude < 0x1p53
        ? text.contains("E+")
        : text.contains("e") || text.contains("E") || (scale == 1 && magnitude < 1e16);
  }

  /** Returns the value of 1 to 16 digits, or -1 for any other text. */
  static long parseDigits(byte[] bytes, int start, int end) {
    if (end - start <= Long.BYTES) {
      return parseWordOfDigits(bytes, start, end);
    }
    long high = parseWordOfDigits(bytes, start, end - Long.BYTES);
    long low = parseWordOfDigits(bytes, end - Long.BYTES, end);
    return (high | low) < 0 ? -1 : high * 100_000_000 + low;
  }

  /** Returns the value of 1 to 8 digits, or -1 for any other text. */
  private static long parseWordOfDigits(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length > 0 && length <= Long.BYTES) {
      // The shift drops the bytes after the number and supplies leading zeros.
      long digits =
          (Bytes.readPaddedWord(bytes, start) ^ (Bytes.LOW_BITS * '0')) << (64 - 8 * length);
      if (((digits | (digits + Bytes.LOW_BITS * (0x80 - 10))) & Bytes.HIGH_BITS) == 0) {
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
      }
    }
    return -1;
  }

  private static long parseSignedLong(byte[] bytes, int start, int end) {
    int index = skipSign(bytes, start, end);
    if (index == end) {
      throw createError("a long", bytes, start, end);
    }
    boolean isNegative = bytes[start] == '-';
    long limit = isNegative ? Long.MIN_VALUE : -Long.MAX_VALUE;
    long negated = 0;
    for (; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9 || negated < Long.MIN_VALUE / 10 || negated * 10 < limit + digit) {
        throw createError("a long", bytes, start, end);
      }
      negated = negated * 10 - digit;
    }
    return isNegative ? negated : -negated;
  }

  public static int parseInt(byte[] bytes, int start, int end) {
    long value = parseLong(bytes, start, end);
    if (value != (int) value) {
      throw createError("an int", bytes, start, end);
    }
    return (int) value;
  }

  public static double parseDouble(byte[] bytes, int start, int end) {
    long significand = 0;
    int digitCount = 0;
    int pointIndex = -1;
    for (int index = skipSign(bytes, start, end); index < end; index++) {
      if (isDigit(bytes[index]) && digitCount < MAX_EXACT_DIGITS) {
        significand = significand * 10 + (bytes[index] - '0');
        digitCount++;
      } else if (bytes[index] == '.' && pointIndex < 0) {
        pointIndex = index;
      } else {
        return parseGeneralDouble(bytes, start, end);
      }
    }
    if (digitCount == 0) {
      throw createError("a double", bytes, start, end);
    }
    // Both operands are exact, so the quotient is correctly rounded.
    double value = (double) significand / POWERS_OF_TEN[pointIndex < 0 ? 0 : end - pointIndex - 1];
    return bytes[start] == '-' ? -value : value;
  }

  private static double parseGeneralDouble(byte[] bytes, int start, int end) {
    String text = new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
    if (isDecimal(bytes, start, end)) {
      double value = Double.parseDouble(text);
      if (Double.isFinite(value)) {
        return value;
      }
    } else if (text.matches("(?i)[-+]?nan")) {
      return Double.NaN;
    } else if (text.matches("(?i)[-+]?inf(inity)?")) {
      return bytes[start] == '-' ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    throw createError("a double", bytes, start, end);
  }

  public static BigDecimal parseBigDecimal(byte[] bytes, int start, int end) {
    if (end - start > MAX_LONG_DIGITS) {
      return parseGeneralDecimal(bytes, start, end);
    }
    long unscaled = 0;
    int pointIndex = -1;
    int digitsStart = skipSign(bytes, start, end);
    for (int index = digitsStart; index < end; index++) {
      if (isDigit(bytes[index])) {
        unscaled = unscaled * 10 + (bytes[index] - '0');
      } else if (bytes[index] == '.' && pointIndex < 0) {
        pointIndex = index;
      } else {
        return parseGeneralDecimal(bytes, start, end);
      }
    }
    if (end - digitsStart == (pointIndex < 0 ? 0 : 1)) {
      throw createError("a decimal", bytes, start, end);
    }
    return BigDecimal.valueOf(
        bytes[start] == '-' ? -unscaled : unscaled, pointIndex < 0 ? 0 : end - pointIndex - 1);
  }

  private static BigDecimal parseGeneralDecimal(byte[] bytes, int start, int end) {
    if (!isDecimal(bytes, start, end)) {
      throw createError("a decimal", bytes, start, end);
    }
    if (end - start <= MAX_DECIMAL_DIGITS) {
      var value =
          new BigDecimal(new String(bytes, start, end - start, StandardCharsets.ISO_8859_1));
      if (value.scale() >= -MAX_DECIMAL_DIGITS && value.scale() <= MAX_DECIMAL_DIGITS) {
        return value;
      }
    }
    throw createError("a decimal of at most " + MAX_DECIMAL_DIGITS + " digits", bytes, start, end);
  }

  private static boolean isDecimal(byte[] bytes, int start, int end) {
    int integerStart = skipSign(bytes, start, end);
    int index = skipDigits(bytes, integerStart, end);
    int digitCount = index - integerStart;
    if (index < end && bytes[index] == '.') {
      index = skipDigits(bytes, index + 1, end);
      digitCount = index - integerStart - 1;
    }
    if (index < end && (bytes[index] == 'e' || bytes[index] == 'E')) {
      int exponentStart = skipSign(bytes, index + 1, end);
      index = skipDigits(bytes, exponentStart, end);
      if (index == exponentStart) {
        return false;
      }
    }
    return digitCount > 0 && index == end;
  }

  static int skipSign(byte[] bytes, int index, int end) {
    return index < end && (bytes[index] == '-' || bytes[index] == '+') ? index + 1 : index;
  }

  public static int skipDigits(byte[] bytes, int index, int end) {
    while (index < end && isDigit(bytes[index])) {
      index++;
    }
    return index;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  private static NumberFormatException createError(String type, byte[] bytes, int start, int end) {
    return new NumberFormatException(
        "cannot parse " + Utf8.quoteExcerpt(bytes, start, end) + " as " + type);
  }
}
