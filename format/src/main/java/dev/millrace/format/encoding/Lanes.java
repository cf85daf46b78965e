package dev.millrace.format.encoding;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;

/**
 * Stores the columns of an aggregated value in the fixed-width form of {@link
 * dev.millrace.format.record.Aggregates.ColumnType}; called by generated codecs. Each store returns
 * the index after the column.
 */
public final class Lanes {
  /** Returned for a column that has no fixed-width form. */
  public static final int DOES_NOT_FIT = -1;

  /** The low bits of a decimal's head, which hold its scale. */
  public static final int SCALE_BITS = Byte.SIZE;

  private static final int MAX_SCALE = 64;

  private Lanes() {}

  public static double toDouble(long lane) {
    return Double.longBitsToDouble(lane ^ ((lane >> 63) >>> 1));
  }

  public static int storeLong(long value, long[] lanes, int index) {
    lanes[index] = value;
    return index + 1;
  }

  public static int storeDouble(double value, long[] lanes, int index) {
    long bits = Double.doubleToLongBits(value);
    return storeLong(bits ^ ((bits >> 63) >>> 1), lanes, index);
  }

  public static int storeInstant(Instant value, long[] lanes, int index) {
    return storeLong(value.getNano(), lanes, storeLong(value.getEpochSecond(), lanes, index));
  }

  public static long toHead(long high, int scale) {
    return high << SCALE_BITS | (scale & 0xFF);
  }

  public static int storeCompactDecimal(long unscaled, int scale, long[] lanes, int index) {
    return storeHalves(unscaled >> 63, unscaled, scale, lanes, index);
  }

  public static int storeDecimal(BigDecimal value, long[] lanes, int index) {
    BigInteger unscaled = value.unscaledValue();
    return unscaled.bitLength() >= 2 * Long.SIZE - SCALE_BITS
        ? DOES_NOT_FIT
        : storeHalves(
            unscaled.shiftRight(Long.SIZE).longValue(),
            unscaled.longValue(),
            value.scale(),
            lanes,
            index);
  }

  private static int storeHalves(long high, long low, int scale, long[] lanes, int index) {
    if (scale > MAX_SCALE || scale < -MAX_SCALE) {
      return DOES_NOT_FIT;
    }
    lanes[index] = low;
    lanes[index + 1] = toHead(high, scale);
    return index + 2;
  }
}
