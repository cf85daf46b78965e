package dev.millrace.format.record;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Unaligned little-endian access to byte arrays. A padded array extends {@code
 * TaskMemory#PADDING_BYTES} past its content, so that short ranges can be handled as whole words.
 */
public final class ByteArrays {
  public static final int CACHE_LINE_BYTES = 64;
  public static final int MAX_MASKED_BYTES = 32;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int MASKED_WORD_COUNT = MAX_MASKED_BYTES / Long.BYTES;

  /** Its length is a power of two, so that masking an index replaces the bounds check. */
  private static final long[] WORD_MASKS = new long[2 * MAX_MASKED_BYTES * MASKED_WORD_COUNT];

  static {
    for (int index = 0; index < WORD_MASKS.length; index++) {
      int byteCount = index / MASKED_WORD_COUNT - index % MASKED_WORD_COUNT * Long.BYTES;
      WORD_MASKS[index] =
          byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
    }
  }

  private ByteArrays() {}

  public static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static void setInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  /**
   * Returns word {@code wordIndex} of the range at {@code offset}, with zeros in place of the bytes
   * from {@code length} on.
   *
   * @param length from 0 to {@link #MAX_MASKED_BYTES}
   */
  public static long getMaskedWord(byte[] padded, int offset, int length, int wordIndex) {
    return getLong(padded, offset + wordIndex * Long.BYTES)
        & WORD_MASKS[(length * MASKED_WORD_COUNT + wordIndex) & (WORD_MASKS.length - 1)];
  }

  /**
   * Copies a range between padded arrays, and may overwrite the 16 bytes after the target range.
   */
  public static void copyPadded(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    if (length > 32) {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
      return;
    }
    setLong(target, targetOffset, getLong(source, sourceOffset));
    setLong(target, targetOffset + 8, getLong(source, sourceOffset + 8));
    if (length > 16) {
      setLong(target, targetOffset + 16, getLong(source, sourceOffset + 16));
      setLong(target, targetOffset + 24, getLong(source, sourceOffset + 24));
    }
  }

  /** Returns the length, at most {@code maxLength}, of the common prefix of two padded ranges. */
  public static int countSharedBytes(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int maxLength) {
    int length = 0;
    long difference = getLong(left, leftOffset) ^ getLong(right, rightOffset);
    while (difference == 0 && maxLength - length > Long.BYTES) {
      length += Long.BYTES;
      difference = getLong(left, leftOffset + length) ^ getLong(right, rightOffset + length);
    }
    return Math.min(maxLength, length + (Long.numberOfTrailingZeros(difference) >>> 3));
  }

  /** Writes an unsigned LEB128 varint and returns the offset after it. */
  public static int writeVarint(byte[] bytes, int offset, long value) {
    while ((value & ~0x7FL) != 0) {
      bytes[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[offset] = (byte) value;
    return offset + 1;
  }
}
