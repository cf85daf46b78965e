package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.PartitionHash;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.segment.MapOutputWriter;
import java.util.stream.IntStream;

/**
 * Appends each record as a key entry of its own, so that it is written sequentially and later read
 * with one prefetch. A slot has one instance, which keeps its arrays.
 */
final class AppendBuffer implements SortBuffer {
  /** A record takes at most 24 bytes in arrays: together a quarter of the budget. */
  private static final int BUDGET_BYTES_PER_RECORD = 96;

  private static final int MIN_MEAN_VALUE_BYTES = 32;
  private static final int MIN_SAMPLED_KEY_COUNT = 64;
  private static final int PREFETCH_COUNT = 64;

  private final KeyEntries entries;
  private final KeySorter sorter;

  AppendBuffer(TaskMemory memory) {
    entries =
        new KeyEntries(
            memory,
            (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_RECORD),
            /* isIndexedByAddress= */ true);
    sorter = new KeySorter(entries);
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

  /** Returns whether at most one key in 16 repeats. */
  private static boolean hasDistinctKeys(RecordBatch batch) {
    int count = batch.getRecordCount();
    IntStream hashes =
        IntStream.range(0, count)
            .map(
                index ->
                    PartitionHash.hashKey(
                        batch.getBytes(), batch.getKeyOffset(index), batch.getKeyLength(index)));
    return count >= MIN_SAMPLED_KEY_COUNT && hashes.distinct().count() >= count - count / 16;
  }

  @Override
  public int addRecords(RecordBatch batch, int startIndex) {
    int index = startIndex;
    while (index < batch.getRecordCount() && entries.tryAddRecord(batch, index)) {
      index++;
    }
    return index;
  }

  @Override
  public SortedRecords sortRecords() {
    sorter.startSort();
    return new Cursor();
  }

  @Override
  public void clear() {
    entries.clear();
  }

  /** Resolves ties just before it reads their entries, so that those are loaded only once. */
  final class Cursor extends SortedRecords {
    /** The next entries, with the sign bit set if one has the key of its predecessor. */
    private final int[] addresses = new int[PREFETCH_COUNT];

    private int index;
    private int addressCount;
    private boolean isAtFirstValue;

    // Positions in the sorted order.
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

    /** Writes all records straight from their entries, instead of presenting them. */
    void writeRecords(MapOutputWriter writer, Runnable progressListener) {
      for (int previous = PageArena.NO_ADDRESS; loadEntries(); progressListener.run()) {
        writeEntries(writer, previous == PageArena.NO_ADDRESS ? addresses[0] : previous);
        previous = addresses[addressCount - 1] & Integer.MAX_VALUE;
      }
    }

    /** Writes the loaded entries, which follow the one at the address {@code previous}. */
    private void writeEntries(MapOutputWriter writer, int previous) {
      PageArena arena = entries.arena;
      byte[] previousPage = arena.getPage(previous);
      int previousKey = PageArena.getOffset(previous) + KeyEntries.SORT_KEY_OFFSET;
      int previousLength = KeyEntries.getSortKeyLength(previousPage, PageArena.getOffset(previous));
      for (int position = 0; position < addressCount; position++) {
        int address = addresses[position];
        byte[] page = arena.getPage(address & Integer.MAX_VALUE);
        int offset = PageArena.getOffset(address);
        int sortKey = offset + KeyEntries.SORT_KEY_OFFSET;
        int length = KeyEntries.getSortKeyLength(page, offset);
        if (address >= 0) {
          int sharedLength =
              ByteArrays.countSharedBytes(
                  previousPage, previousKey, page, sortKey, Math.min(length, previousLength));
          writer.writeKeySuffix(
              Integer.reverseBytes(ByteArrays.getInt(page, sortKey)),
              page,
              offset + KeyEntries.KEY_OFFSET,
              length - KeyEntries.PARTITION_BYTES,
              sharedLength - KeyEntries.PARTITION_BYTES);
        }
        writer.writeValue(page, sortKey + length, ByteArrays.getInt(page, offset - Integer.BYTES));
        previousPage = page;
        previousKey = sortKey;
        previousLength = length;
      }
    }

    private void selectValue(byte[] page, int entryOffset) {
      valueBytes = page;
      valueOffset = entryOffset + KeyEntries.SORT_KEY_OFFSET + keyLength;
      valueLength = ByteArrays.getInt(page, entryOffset - Integer.BYTES);
    }

    private boolean loadEntries() {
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
