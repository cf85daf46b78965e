package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sample sort for records with long values or distinct keys. Each record is appended to the
 * bucket of its key range, so that a bucket can later be loaded sequentially, and sorted and
 * written within the L2 cache. A slot has one instance, which keeps its arrays.
 */
final class BucketBuffer implements SortBuffer {
  /** If one bucket has all records, each takes 24 bytes in arrays: a quarter of the budget. */
  private static final int BUDGET_BYTES_PER_RECORD = 96;

  private static final int MIN_MEAN_VALUE_BYTES = 32;
  private static final int MIN_SAMPLED_KEY_COUNT = 64;
  private static final int PREFETCH_COUNT = 64;

  private static final int CHUNK_RECORD_COUNT = 256;
  private static final int MIN_BUCKET_COUNT = 4;
  private static final int MAX_BUCKET_COUNT = 256;
  private static final int MIN_BUDGET_BYTES_PER_BUCKET = 128 << 10;
  private static final int STAGING_AREAS_PER_PAGE = 32;
  private static final int SAMPLED_RECORDS_PER_BUCKET = 16;

  /** Smaller buckets are sorted together. */
  private static final int MIN_SORTED_BYTES = 64 << 10;

  private final KeyEntries entries;
  private final KeySorter sorter;
  private final RangeBuckets buckets;
  private final int bucketCount;
  private final int maxRecordCount;

  // By a record's index within the chunk.
  private final int[] partitions = new int[CHUNK_RECORD_COUNT];
  private final int[] bucketIndexes = new int[CHUNK_RECORD_COUNT];

  private int recordCount;
  private int partitionCount;

  /** Null while the first records, which are the sample, are all added to bucket 0. */
  private @Nullable KeyRanges ranges;

  BucketBuffer(TaskMemory memory) {
    maxRecordCount = (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_RECORD);
    entries = new KeyEntries(memory, maxRecordCount);
    sorter = new KeySorter(entries);
    bucketCount =
        Math.clamp(
            Long.highestOneBit(memory.getBudgetBytes() / MIN_BUDGET_BYTES_PER_BUCKET),
            MIN_BUCKET_COUNT,
            MAX_BUCKET_COUNT);
    buckets =
        new RangeBuckets(entries, bucketCount, memory.getPageBytes() / STAGING_AREAS_PER_PAGE);
  }

  /**
   * Returns whether grouping the equal keys of records like those of {@code batch} saves little.
   */
  static boolean isSuitedTo(RecordBatch batch) {
    return hasLongValues(batch) || hasDistinctKeys(batch);
  }

  private static boolean hasLongValues(RecordBatch batch) {
    long valueBytes = 0;
    for (int index = 0; index < batch.getRecordCount(); index++) {
      valueBytes += batch.getValueLength(index);
    }
    return valueBytes >= (long) MIN_MEAN_VALUE_BYTES * batch.getRecordCount()
        && 2 * valueBytes > batch.getByteCount();
  }

  /** Prepares the empty buffer for the records of a map. */
  void setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns whether at most one key in 16 repeats. */
  private static boolean hasDistinctKeys(RecordBatch batch) {
    int[] hashes = new int[batch.getRecordCount()];
    KeyTable.hashKeys(batch, 0, hashes.length, hashes);
    return hashes.length >= MIN_SAMPLED_KEY_COUNT
        && Arrays.stream(hashes).distinct().count() >= hashes.length - hashes.length / 16;
  }

  @Override
  public int addRecords(RecordBatch batch, int startIndex) {
    int index = startIndex;
    while (index < batch.getRecordCount()) {
      int count = Math.min(batch.getRecordCount() - index, CHUNK_RECORD_COUNT);
      computePartitions(batch, index, count);
      Arrays.fill(bucketIndexes, 0);
      if (ranges != null) {
        ranges.findRanges(batch, index, count, partitions, bucketIndexes);
      }
      int addedCount = addValues(batch, index, Math.min(count, maxRecordCount - recordCount));
      index += addedCount;
      recordCount += addedCount;
      if (addedCount < count) {
        break;
      }
      if (ranges == null && recordCount >= SAMPLED_RECORDS_PER_BUCKET * bucketCount) {
        divideSample();
      }
    }
    return index;
  }

  @Override
  public SortedRecords sortRecords() {
    entries.clearSelection();
    return new Cursor();
  }

  @Override
  public void clear() {
    entries.clear();
    buckets.clear();
    recordCount = 0;
    ranges = null;
  }

  private void computePartitions(RecordBatch batch, int start, int count) {
    for (int index = 0; index < count; index++) {
      partitions[index] = batch.getPartition(start + index);
    }
  }

  /** Returns the number of records, at most {@code count}, for which memory was available. */
  private int addValues(RecordBatch batch, int start, int count) {
    int index = 0;
    while (index < count
        && buckets.tryAddRecord(bucketIndexes[index], partitions[index], batch, start + index)) {
      index++;
    }
    return index;
  }

  /** Assigns the sampled records to their buckets. They keep their addresses. */
  private void divideSample() {
    buckets.selectBucket(0);
    buckets.clear();
    ranges = new KeyRanges(entries, partitionCount, bucketCount);
    int[] sampleRanges = ranges.findSampleRanges();
    for (int entryIndex = 0; entryIndex < sampleRanges.length; entryIndex++) {
      buckets.addEntry(sampleRanges[entryIndex], entries.getAddress(entryIndex));
    }
  }

  /** Sorts each bucket, and resolves each tie, just before it reads the records. */
  private final class Cursor extends SortedRecords {
    /** The next entries, with the sign bit set if one has the key of its predecessor. */
    private final int[] addresses = new int[PREFETCH_COUNT];

    private int index;
    private int addressCount;
    private boolean isAtFirstValue;

    private int nextBucketIndex;

    // Positions in the sorted order of the selected buckets.
    private int loadedEnd;
    private int sortedEnd;

    @Override
    public boolean nextKey() {
      int address;
      do {
        if (index == addressCount && !loadEntries()) {
          return false;
        }
        address = addresses[index++];
      } while (address < 0);
      byte[] page = entries.arena.getPage(address);
      keyBytes = page;
      keyOffset = PageArena.getOffset(address) + KeyEntries.SORT_KEY_OFFSET;
      keyLength = KeyEntries.getSortKeyLength(page, PageArena.getOffset(address));
      selectValue(page, PageArena.getOffset(address));
      isAtFirstValue = true;
      return true;
    }

    @Override
    public boolean nextValue() {
      if (isAtFirstValue) {
        isAtFirstValue = false;
        return true;
      }
      if ((index == addressCount && !loadEntries()) || addresses[index] >= 0) {
        return false;
      }
      int address = addresses[index++] & Integer.MAX_VALUE;
      selectValue(entries.arena.getPage(address), PageArena.getOffset(address));
      return true;
    }

    private void selectValue(byte[] page, int entryOffset) {
      valueBytes = page;
      valueOffset = entryOffset + KeyEntries.SORT_KEY_OFFSET + keyLength;
      valueLength = ByteArrays.getInt(page, entryOffset - Integer.BYTES);
    }

    private void sortNextBuckets() {
      entries.clearSelection();
      long byteCount = 0;
      while (byteCount < MIN_SORTED_BYTES && nextBucketIndex < bucketCount) {
        byteCount += buckets.selectBucket(nextBucketIndex++);
      }
      entries.arena.setMeanLength(byteCount / Math.max(1, entries.getCount()));
      sorter.startSort();
      loadedEnd = 0;
      sortedEnd = 0;
    }

    private boolean loadEntries() {
      if (loadedEnd == entries.getCount()) {
        sortNextBuckets();
      }
      int end = Math.min(entries.getCount(), loadedEnd + PREFETCH_COUNT);
      while (sortedEnd < end) {
        sortedEnd = sorter.continueSort();
      }
      addressCount = end - loadedEnd;
      sorter.copyAddresses(loadedEnd, end, addresses);
      entries.arena.prefetchRanges(addresses, 0, addressCount);
      index = 0;
      loadedEnd = end;
      return addressCount > 0;
    }
  }
}
