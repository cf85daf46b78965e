package dev.millrace.format.parquet;

import static dev.millrace.format.record.Loops.hoistNullCheck;

import dev.millrace.api.internal.Bytes;
import java.util.Arrays;

/** The hybrid of run-length encoding and bit packing: levels, dictionary indexes and booleans. */
final class HybridDecoder extends ValueDecoder {
  private final PageCursor page;
  private final int bitWidth;
  private long remainingInRun;
  private boolean isPacked;
  private long repeatedValue;
  private long bitPosition;

  HybridDecoder(PageCursor page, int bitWidth) {
    InvalidParquetException.check(
        bitWidth >= 0 && bitWidth <= Integer.SIZE, "a page has an invalid bit width");
    this.page = page;
    this.bitWidth = bitWidth;
  }

  /** Skips {@code count} values if the current run repeats {@code value} that often. */
  boolean trySkipRepeated(int value, int count) {
    if (remainingInRun == 0) {
      startRun();
    }
    if (isPacked || repeatedValue != value || remainingInRun < count) {
      return false;
    }
    remainingInRun -= count;
    return true;
  }

  @Override
  void decodeValues(long[] values, int start, int count) {
    for (int end = start + count; start < end; ) {
      if (remainingInRun == 0) {
        startRun();
      }
      int length = (int) Math.min(end - start, remainingInRun);
      if (isPacked) {
        unpackValues(values, start, start + length);
      } else {
        Arrays.fill(values, start, start + length, repeatedValue);
      }
      start += length;
      remainingInRun -= length;
    }
  }

  private void unpackValues(long[] values, int start, int end) {
    byte[] source = hoistNullCheck(page.bytes);
    hoistNullCheck(values);

    int width = bitWidth;
    long mask = (1L << width) - 1;
    long bit = bitPosition;
    int index = start;
    // A word has at least 57 bits after any bit of its first byte.
    if (width <= 14) {
      for (; index < end - 3; index += 4, bit += 4L * width) {
        long word = Bytes.readWord(source, (int) (bit >>> 3)) >>> (bit & 7);
        values[index] = word & mask;
        values[index + 1] = (word >>>= width) & mask;
        values[index + 2] = (word >>>= width) & mask;
        values[index + 3] = (word >>> width) & mask;
      }
    }
    for (; index < end; index++, bit += width) {
      values[index] = (Bytes.readWord(source, (int) (bit >>> 3)) >>> (bit & 7)) & mask;
    }
    bitPosition = bit;
  }

  private void startRun() {
    long header = page.readVarint();
    long length = Math.min(header >>> 1, Integer.MAX_VALUE);
    isPacked = (header & 1) != 0;
    if (isPacked) {
      // Some writers omit the padding of the last group of eight values.
      long byteCount = Math.min(length * bitWidth, page.getRemainingBytes());
      bitPosition = (long) page.takeBytes(byteCount) * Byte.SIZE;
      remainingInRun = bitWidth == 0 ? length * Byte.SIZE : byteCount * Byte.SIZE / bitWidth;
    } else {
      repeatedValue = Integer.toUnsignedLong(page.readInt(Math.ceilDiv(bitWidth, Byte.SIZE)));
      remainingInRun = length;
    }
  }
}
