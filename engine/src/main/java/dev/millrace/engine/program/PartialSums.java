package dev.millrace.engine.program;

import dev.millrace.engine.memory.ByteArrays;

/**
 * The encoding of a sum job's value between map and reduce: for each component, a 128-bit
 * two's-complement integer as a zigzag LEB128 varint. Adding 2^64 longs cannot overflow it.
 */
public final class PartialSums {
  public static final int MAX_COMPONENT_BYTES = 19;

  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private PartialSums() {}

  /**
   * Decodes {@code count} components from a padded array into {@code target}, from {@code start}
   * on. Returns false if one needs more than 56 bits.
   */
  public static boolean tryReadLongs(
      byte[] padded, int offset, long[] target, int start, int count) {
    for (int index = start; index < start + count; index++) {
      long word = ByteArrays.getLong(padded, offset);
      long lastBytes = ~word & CONTINUATION_BITS;
      if (lastBytes == 0) {
        return false;
      }
      long zigzag = Long.compress(word & (lastBytes ^ (lastBytes - 1)), ~CONTINUATION_BITS);
      target[index] = (zigzag >>> 1) ^ -(zigzag & 1);
      offset += (Long.numberOfTrailingZeros(lastBytes) + 1) >>> 3;
    }
    return true;
  }

  /** Writes the component {@code high * 2^64 + unsigned(low)}; returns the offset after it. */
  public static int writeComponent(byte[] target, int offset, long low, long high) {
    long sign = high >> 63;
    long remainingHigh = ((high << 1) | (low >>> 63)) ^ sign;
    long remainingLow = (low << 1) ^ sign;
    while (remainingHigh != 0 || (remainingLow & ~0x7FL) != 0) {
      target[offset++] = (byte) (remainingLow | 0x80);
      remainingLow = (remainingLow >>> 7) | (remainingHigh << 57);
      remainingHigh >>>= 7;
    }
    target[offset] = (byte) remainingLow;
    return offset + 1;
  }

  /**
   * Adds an encoded value to {@code totals}, which holds component c's low half at index 2c and its
   * high half at 2c + 1. Returns the offset after the value.
   */
  public static int addValue(byte[] source, int offset, long[] totals) {
    for (int index = 0; index < totals.length; index += 2) {
      long zigzagLow = 0;
      long zigzagHigh = 0;
      int shift = 0;
      byte current;
      do {
        current = source[offset++];
        long bits = current & 0x7F;
        if (shift < 63) {
          zigzagLow |= bits << shift;
        } else if (shift == 63) {
          zigzagLow |= bits << 63;
          zigzagHigh = bits >>> 1;
        } else {
          zigzagHigh |= bits << (shift - 64);
        }
        shift += 7;
      } while (current < 0);
      long sign = -(zigzagLow & 1);
      long low = ((zigzagLow >>> 1) | (zigzagHigh << 63)) ^ sign;
      long sum = totals[index] + low;
      totals[index] = sum;
      totals[index + 1] +=
          ((zigzagHigh >>> 1) ^ sign) + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    }
    return offset;
  }
}
