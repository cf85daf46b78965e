package dev.millrace.engine.sort;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.SortedRecords;

/** Groups records in memory until it is full. A slot has one instance, which keeps its arrays. */
final class RecordBuffer implements SortBuffer {
  /** The number of records that are hashed and prefetched together. */
  static final int CHUNK_RECORD_COUNT = 256;

  /**
   * An entry takes about 40 bytes in arrays, and a value 20: together about a quarter of the
   * budget.
   */
  private static final int BUDGET_BYTES_PER_ENTRY = 256;

  private static final int BUDGET_BYTES_PER_VALUE = 128;

  // If a sample of look-ups has too few hits, the table is bypassed for a while. With uniform keys
  // that happens from about as many distinct ones as the buffer has entries.
  private static final int ENTRIES_PER_SAMPLED_RECORD = 32;
  private static final int MAX_SAMPLE_SIZE = 32 << 10;
  private static final int MAX_RECORDS_PER_HIT = 64;
  private static final int BYPASSED_SAMPLE_COUNT = 15;

  private final int sampleSize;
  private final int[] hashes = new int[CHUNK_RECORD_COUNT];
  private final KeyEntries entries;
  private final KeyTable table;
  private final KeySorter sorter;
  private final ListAccumulator lists;
  private ValueAccumulator accumulator;
  private int sampledRecordCount;
  private int sampledHitCount;
  private int remainingBypassCount;

  RecordBuffer(TaskMemory memory) {
    int maxEntryCount = (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_ENTRY);
    sampleSize = Math.min(MAX_SAMPLE_SIZE, maxEntryCount / ENTRIES_PER_SAMPLED_RECORD);
    entries = new KeyEntries(memory, maxEntryCount);
    table = new KeyTable(entries, maxEntryCount);
    sorter = new KeySorter(entries);
    lists = new ListAccumulator(memory, (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_VALUE));
    accumulator = lists;
  }

  /** Prepares the empty buffer for a sum job's records, or for any other's if the width is 0. */
  void setSumWidth(int sumWidth) {
    accumulator = sumWidth == 0 ? lists : new SumAccumulator(sumWidth);
    sampledRecordCount = 0;
    sampledHitCount = 0;
    remainingBypassCount = 0;
  }

  @Override
  public int addRecords(RecordBatch batch, int startIndex) {
    int index = startIndex;
    while (index < batch.getRecordCount()) {
      int end = Math.min(batch.getRecordCount(), index + CHUNK_RECORD_COUNT);
      index =
          remainingBypassCount > 0
              ? appendRecords(batch, index, end)
              : groupRecords(batch, index, end);
      if (index < end) {
        break;
      }
    }
    return index;
  }

  @Override
  public SortedRecords sortRecords() {
    return accumulator.openRecords(entries, sorter.sortEntries());
  }

  @Override
  public void clear() {
    accumulator.clear();
    entries.clear();
    table.clear();
  }

  /** Gives each record an entry of its own. */
  private int appendRecords(RecordBatch batch, int start, int end) {
    for (int index = start; index < end; index++) {
      if (!accumulator.reserveValue(batch, index)
          || addEntry(batch, index) == PageArena.NO_ADDRESS) {
        return index;
      }
    }
    remainingBypassCount -= end - start;
    return end;
  }

  /** Adds each record to the entry that the table has for its key, if there is one. */
  private int groupRecords(RecordBatch batch, int start, int end) {
    hashKeys(batch, start, end);
    table.prefetchKeys(hashes, end - start);
    byte[] bytes = batch.getBytes();
    int previousEntryCount = entries.getCount();
    for (int index = start; index < end; index++) {
      if (!accumulator.reserveValue(batch, index)) {
        return index;
      }
      int keyLength = batch.getKeyLength(index);
      int hash = hashes[index - start];
      int address = table.findEntry(hash, bytes, batch.getKeyOffset(index), keyLength);
      if (address == PageArena.NO_ADDRESS
          || !accumulator.tryAddValue(
              entries.arena.getPage(address), getPayloadOffset(address, keyLength), batch, index)) {
        address = addEntry(batch, index);
        if (address == PageArena.NO_ADDRESS) {
          return index;
        }
        table.putEntry(hash, address);
      }
    }
    updateSample(end - start, entries.getCount() - previousEntryCount);
    return end;
  }

  private void hashKeys(RecordBatch batch, int start, int end) {
    byte[] bytes = batch.getBytes();
    for (int index = start; index < end; index++) {
      hashes[index - start] =
          KeyTable.hashKey(bytes, batch.getKeyOffset(index), batch.getKeyLength(index));
    }
  }

  private void updateSample(int recordCount, int missCount) {
    sampledRecordCount += recordCount;
    sampledHitCount += recordCount - missCount;
    if (sampledRecordCount >= sampleSize) {
      if (sampledHitCount * MAX_RECORDS_PER_HIT < sampledRecordCount) {
        remainingBypassCount = BYPASSED_SAMPLE_COUNT * sampleSize;
        // Bypassed records get newer entries than those in the table.
        table.clear();
      }
      sampledRecordCount = 0;
      sampledHitCount = 0;
    }
  }

  private int addEntry(RecordBatch batch, int index) {
    int entryIndex = entries.getCount();
    int keyLength = batch.getKeyLength(index);
    int address =
        entries.addEntry(
            batch.getPartition(index),
            batch.getBytes(),
            batch.getKeyOffset(index),
            keyLength,
            accumulator.getPayloadBytes());
    if (address != PageArena.NO_ADDRESS) {
      byte[] page = entries.arena.getPage(address);
      accumulator.startEntry(entryIndex, page, getPayloadOffset(address, keyLength), batch, index);
    }
    return address;
  }

  private static int getPayloadOffset(int address, int keyLength) {
    return PageArena.getOffset(address) + KeyEntries.KEY_OFFSET + keyLength;
  }
}
