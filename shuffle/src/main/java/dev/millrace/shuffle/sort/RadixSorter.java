package dev.millrace.shuffle.sort;

import dev.millrace.format.record.Loops;
import java.util.Arrays;

/** A stable radix sort of non-negative longs by a range of their bits. */
final class RadixSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 40;

  /** A longer range and its buffer would not stay in the L2 cache between passes. */
  private static final int MAX_CACHED_COUNT = 16 << 10;

  private static final int PARTITION_BITS = 6;
  private static final int MAX_DIGIT_BITS = 11;

  private final int[] digitOffsets = new int[1 << MAX_DIGIT_BITS];
  private long[] buffer = new long[0];

  /**
   * Sorts {@code values[start, end)}, which must be equal from {@code highBit} up and ascending in
   * the bits below {@code lowBit}.
   */
  void sortRange(long[] values, int start, int end, int lowBit, int highBit) {
    int count = end - start;
    if (count <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(values, start, end);
      return;
    }
    if (buffer.length < count) {
      buffer = new long[values.length];
    }
    if (count <= MAX_CACHED_COUNT || highBit - lowBit <= MAX_DIGIT_BITS) {
      // Twice the bits of the count separate nearly all values, unless they are skewed.
      int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
      int digitBits = Math.min(MAX_DIGIT_BITS, countBits);
      int sortedBit =
          Math.max(lowBit, highBit - Math.ceilDiv(2 * countBits, digitBits) * digitBits);
      sortFromLowestDigit(values, start, count, sortedBit, highBit);
      if (sortedBit > lowBit) {
        sortTies(values, start, end, lowBit, sortedBit);
      }
      return;
    }
    int shift = highBit - PARTITION_BITS;
    distributeByDigit(values, start, buffer, 0, count, shift, PARTITION_BITS);
    System.arraycopy(buffer, 0, values, start, count);
    int bucketStart = 0;
    for (int bucketEnd : Arrays.copyOf(digitOffsets, 1 << PARTITION_BITS)) {
      sortRange(values, start + bucketStart, start + bucketEnd, lowBit, shift);
      bucketStart = bucketEnd;
    }
  }

  /** Sorts each run of values that are equal from {@code highBit} up. */
  private void sortTies(long[] values, int start, int end, int lowBit, int highBit) {
    for (int position = start + 1; position < end; position++) {
      if ((values[position] ^ values[position - 1]) >>> highBit == 0) {
        int runStart = position - 1;
        long varyingBits = 0;
        for (;
            position < end && (values[position] ^ values[runStart]) >>> highBit == 0;
            position++) {
          varyingBits |= values[position] ^ values[runStart];
        }
        if (varyingBits >>> lowBit != 0) {
          sortRange(
              values,
              runStart,
              position,
              lowBit,
              Long.SIZE - Long.numberOfLeadingZeros(varyingBits));
        }
      }
    }
  }

  private void sortFromLowestDigit(long[] values, int start, int count, int lowBit, int highBit) {
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int passCount = Math.ceilDiv(highBit - lowBit, maxDigitBits);
    int shift = lowBit;
    for (int pass = 0; pass < passCount; pass++) {
      int digitBits = (highBit - shift) / (passCount - pass);
      if (pass % 2 == 0) {
        distributeByDigit(values, start, buffer, 0, count, shift, digitBits);
      } else {
        distributeByDigit(buffer, 0, values, start, count, shift, digitBits);
      }
      shift += digitBits;
    }
    if (passCount % 2 == 1) {
      System.arraycopy(buffer, 0, values, start, count);
    }
  }

  /** A counting sort, which leaves the end of each digit's bucket in {@link #digitOffsets}. */
  private void distributeByDigit(
      long[] source,
      int sourceStart,
      long[] target,
      int targetStart,
      int count,
      int shift,
      int bits) {
    Loops.hoistNullCheck(source);
    Loops.hoistNullCheck(target);
    int[] offsets = digitOffsets;
    int mask = (1 << bits) - 1;
    Arrays.fill(offsets, 0, mask + 1, 0);
    for (int index = sourceStart; index < sourceStart + count; index++) {
      offsets[(int) (source[index] >>> shift) & mask]++;
    }
    int offset = targetStart;
    for (int digit = 0; digit <= mask; digit++) {
      int digitCount = offsets[digit];
      offsets[digit] = offset;
      offset += digitCount;
    }
    for (int index = sourceStart; index < sourceStart + count; index++) {
      long value = source[index];
      target[offsets[(int) (value >>> shift) & mask]++] = value;
    }
  }

  private static void sortByInsertion(long[] values, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long value = values[index];
      int position = index;
      for (; position > start && values[position - 1] > value; position--) {
        values[position] = values[position - 1];
      }
      values[position] = value;
    }
  }
}
