package dev.millrace.engine.input;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds a byte in an array range. */
public final class ByteSearch {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  /** Returns the first index of {@code value} in {@code bytes[start, end)}, or -1. */
  public static int findFirst(byte[] bytes, int start, int end, byte value) {
    long pattern = LOW_BITS * (value & 0xff);
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONGS.get(bytes, index) ^ pattern;
      long matches = (word - LOW_BITS) & ~word & HIGH_BITS;
      if (matches != 0) {
        return index + (Long.numberOfTrailingZeros(matches) >>> 3);
      }
    }
    for (; index < end; index++) {
      if (bytes[index] == value) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the last index of {@code value} in {@code bytes[start, end)}, or -1. */
  public static int findLast(byte[] bytes, int start, int end, byte value) {
    for (int index = end - 1; index >= start; index--) {
      if (bytes[index] == value) {
        return index;
      }
    }
    return -1;
  }
}
