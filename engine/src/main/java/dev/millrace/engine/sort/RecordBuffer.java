package dev.millrace.engine.sort;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.SortedRecords;

/** Groups records in memory until it is full. A slot has one instance, which keeps its arrays. */
final class RecordBuffer {
  /** An entry takes about 40 bytes in arrays, and a value 12: together a quarter of the budget. */
  private static final int BUDGET_BYTES_PER_ENTRY = 256;

  private static final int BUDGET_BYTES_PER_VALUE = 128;

  private final KeyEntries entries;
  private final KeyTable table;
  private final KeySorter sorter;
  private final ListAccumulator lists;
  private ValueAccumulator accumulator;

  RecordBuffer(TaskMemory memory) {
    int maxEntryCount = (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_ENTRY);
    entries = new KeyEntries(memory, maxEntryCount);
    table = new KeyTable(entries.arena, maxEntryCount);
    sorter = new KeySorter(entries);
    lists = new ListAccumulator(memory, (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_VALUE));
    accumulator = lists;
  }

  /** Prepares the empty buffer for a sum job's records, or for any other's if the width is 0. */
  void setSumWidth(int sumWidth) {
    accumulator = sumWidth == 0 ? lists : new SumAccumulator(sumWidth);
  }

  /**
   * Adds the records from {@code startIndex} on, and returns the index of the first that did not
   * fit, or the record count. An empty buffer accepts at least one record.
   */
  int addRecords(RecordBatch batch, int startIndex) {
    byte[] bytes = batch.getBytes();
    for (int index = startIndex; index < batch.getRecordCount(); index++) {
      if (!accumulator.reserveValue(batch, index)) {
        return index;
      }
      int keyOffset = batch.getKeyOffset(index);
      int keyLength = batch.getKeyLength(index);
      int hash = KeyTable.hashKey(bytes, keyOffset, keyLength);
      int address = table.findEntry(hash, bytes, keyOffset, keyLength);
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
    return batch.getRecordCount();
  }

  /** Returns the records by sort key (see {@link KeyEntries}), valid until {@link #clear}. */
  SortedRecords sortRecords() {
    return accumulator.openRecords(entries, sorter.sortEntries());
  }

  /** Discards all records and returns their pages. */
  void clear() {
    accumulator.clear();
    entries.clear();
    table.clear();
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
