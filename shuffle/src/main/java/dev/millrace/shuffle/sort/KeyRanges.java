package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.Loops;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.shuffle.memory.TaskMemory;
import java.util.Arrays;

/**
 * Divides the order by partition and key into ranges that hold equal shares of a sample. A greater
 * key never has a smaller range index, whether or not the sample was representative.
 */
final class KeyRanges {
  private final int partitionBits;

  /** The bytes with which all sampled keys start, followed by padding. */
  private final byte[] commonPrefix;

  private final int commonLength;

  /** The least rank of each range. */
  private final long[] lowerBounds;

  private final long[] sampleRanks;
  private long[] batchRanks = new long[0];

  /** Creates {@code rangeCount} ranges, a power of two, from at least one entry. */
  KeyRanges(KeyEntries sample, int partitionCount, int rangeCount) {
    partitionBits = Integer.SIZE - Integer.numberOfLeadingZeros(partitionCount - 1);
    commonLength = measureCommonPrefix(sample);
    int firstAddress = sample.getAddress(0);
    int keyOffset = PageArena.getOffset(firstAddress) + KeyEntries.KEY_OFFSET;
    commonPrefix =
        Arrays.copyOfRange(
            sample.arena.getPage(firstAddress),
            keyOffset,
            keyOffset + commonLength + TaskMemory.PADDING_BYTES);
    sampleRanks = new long[sample.getCount()];
    Arrays.setAll(sampleRanks, entryIndex -> computeRank(sample, entryIndex));
    long[] sorted = sampleRanks.clone();
    new RadixSorter().sortRange(sorted, 0, sorted.length, 0, Long.SIZE - 1);
    lowerBounds = new long[rangeCount];
    Arrays.setAll(
        lowerBounds, rangeIndex -> sorted[(int) ((long) rangeIndex * sorted.length / rangeCount)]);
  }

  /** Returns the range index of each sampled entry. */
  int[] findSampleRanges() {
    int[] rangeIndexes = new int[sampleRanks.length];
    searchBounds(sampleRanks, sampleRanks.length, rangeIndexes);
    return rangeIndexes;
  }

  /**
   * Stores the range indexes of {@code count} records in place of the zeros in {@code
   * rangeIndexes}. The first record is at {@code startIndex} and has {@code partitions[0]}.
   */
  void findRanges(
      RecordBatch batch, int startIndex, int count, int[] partitions, int[] rangeIndexes) {
    if (batchRanks.length < count) {
      batchRanks = new long[count];
    }
    for (int index = 0; index < count; index++) {
      int keyOffset = batch.getKeyOffset(startIndex + index);
      int keyLength = batch.getKeyLength(startIndex + index);
      batchRanks[index] = computeRank(partitions[index], batch.getBytes(), keyOffset, keyLength);
    }
    searchBounds(batchRanks, count, rangeIndexes);
  }

  /** Advances all binary searches together and without branches, so that their steps overlap. */
  private void searchBounds(long[] ranks, int count, int[] rangeIndexes) {
    long[] bounds = lowerBounds;
    Loops.hoistNullCheck(ranks);
    Loops.hoistNullCheck(rangeIndexes);
    for (int step = bounds.length >>> 1; step > 0; step >>>= 1) {
      for (int index = 0; index < count; index++) {
        long difference = ranks[index] - bounds[rangeIndexes[index] + step];
        rangeIndexes[index] += step & ~(int) (difference >> 63);
      }
    }
  }

  private long computeRank(KeyEntries entries, int entryIndex) {
    byte[] page = entries.arena.getPage(entries.getAddress(entryIndex));
    int offset = PageArena.getOffset(entries.getAddress(entryIndex));
    return computeRank(
        Integer.reverseBytes(ByteArrays.getInt(page, offset + KeyEntries.SORT_KEY_OFFSET)),
        page,
        offset + KeyEntries.KEY_OFFSET,
        KeyEntries.getSortKeyLength(page, offset) - KeyEntries.PARTITION_BYTES);
  }

  /** Returns 63 bits: the partition, and then the key's first bits after the common prefix. */
  private long computeRank(int partition, byte[] key, int offset, int length) {
    int sharedLength =
        ByteArrays.countSharedBytes(commonPrefix, 0, key, offset, Math.min(length, commonLength));
    long word;
    if (sharedLength == commonLength) {
      int byteCount = Math.min(Long.BYTES, length - commonLength);
      word = Long.reverseBytes(ByteArrays.getMaskedWord(key, offset + commonLength, byteCount, 0));
    } else {
      boolean isBelowPrefix =
          sharedLength == length
              || Byte.compareUnsigned(key[offset + sharedLength], commonPrefix[sharedLength]) < 0;
      word = isBelowPrefix ? 0 : -1;
    }
    return ((long) partition << (Long.SIZE - 1 - partitionBits)) | (word >>> (partitionBits + 1));
  }

  private static int measureCommonPrefix(KeyEntries sample) {
    int length = sample.getSortKeyLength(0) - KeyEntries.PARTITION_BYTES;
    for (int entryIndex = 1; entryIndex < sample.getCount() && length > 0; entryIndex++) {
      length = sample.countSharedBytes(0, entryIndex, KeyEntries.PARTITION_BYTES, length);
    }
    return length;
  }
}
