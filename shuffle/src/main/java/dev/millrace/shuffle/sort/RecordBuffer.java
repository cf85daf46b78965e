package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;

/**
 * Groups records in memory until it is full. A slot has one instance, which keeps its arrays.
 *
 * <p>Each step is a loop of its own over a chunk of records, in which no branch depends on whether
 * a key is new. The processor can then overlap the work and the cache misses of several records.
 */
final class RecordBuffer implements SortBuffer {
  private static final int CHUNK_RECORD_COUNT = 256;

  /**
   * An entry takes about 40 bytes in arrays, and a value 20: together about a quarter of the
   * budget.
   */
  private static final int BUDGET_BYTES_PER_ENTRY = 256;

  private static final int BUDGET_BYTES_PER_VALUE = 128;

  /** Within a page's padding, and far enough to reach the second cache line of most entries. */
  private static final int PREFETCH_DISTANCE_BYTES = 48;

  private final int maxChunkBytes;

  // By a record's index within the chunk.
  private final int[] hashes = new int[CHUNK_RECORD_COUNT];
  private final int[] addresses = new int[CHUNK_RECORD_COUNT];

  /** The chunk's indexes that {@link #selectRecords} selected. */
  private final int[] selection = new int[CHUNK_RECORD_COUNT];

  final KeyEntries entries;
  private final KeyTable table;
  final KeySorter sorter;
  private final ListAccumulator lists;

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private int prefetchedSum;

  RecordBuffer(TaskMemory memory) {
    int maxEntryCount = (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_ENTRY);
    maxChunkBytes = memory.getPageBytes();
    entries = new KeyEntries(memory, maxEntryCount);
    table = new KeyTable(maxEntryCount);
    sorter = new KeySorter(entries);
    lists = new ListAccumulator(memory, (int) (memory.getBudgetBytes() / BUDGET_BYTES_PER_VALUE));
  }

  @Override
  public int addRecords(RecordBatch batch, int startIndex) {
    int index = startIndex;
    while (index < batch.getRecordCount()) {
      int end = findChunkEnd(batch, index);
      int resolvedCount = resolveKeys(batch, index, end) - index;
      index += lists.addValues(entries.arena, addresses, batch, index, resolvedCount);
      if (index < end) {
        break;
      }
    }
    return index;
  }

  @Override
  public SortedRecords sortRecords() {
    return lists.openRecords(entries, sorter.sortEntries());
  }

  @Override
  public void clear() {
    lists.clear();
    entries.clear();
    table.clear();
  }

  /** Limits a chunk's bytes, so that its keys cannot take the memory that its values need. */
  private int findChunkEnd(RecordBatch batch, int start) {
    int count = Math.min(batch.getRecordCount() - start, CHUNK_RECORD_COUNT);
    while (batch.getKeyOffset(start + count - 1) - batch.getKeyOffset(start) > maxChunkBytes) {
      count /= 2;
    }
    return start + count;
  }

  /** Fills {@link #addresses}; returns the first record that got no entry, or {@code end}. */
  private int resolveKeys(RecordBatch batch, int start, int end) {
    int count = end - start;
    KeyTable.hashKeys(batch, start, count, hashes);
    table.findEntries(hashes, addresses, count);
    int candidateCount = selectRecords(count, true);
    prefetchCandidates(candidateCount);
    verifyCandidates(batch, start, candidateCount);
    int missCount = selectRecords(count, false);
    int resolvedCount = resolveMisses(batch, start, missCount);
    return resolvedCount == missCount ? end : start + selection[resolvedCount];
  }

  /** Selects the records with or without an address, and returns their number. */
  private int selectRecords(int count, boolean hasAddress) {
    int inversion = hasAddress ? -1 : 0;
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      selection[selectedCount] = index;
      selectedCount += (addresses[index] ^ inversion) >>> 31;
    }
    return selectedCount;
  }

  private void prefetchCandidates(int selectedCount) {
    int sum = 0;
    for (int position = 0; position < selectedCount; position++) {
      int address = addresses[selection[position]];
      byte[] page = entries.arena.getPage(address);
      int offset = PageArena.getOffset(address);
      sum += page[offset] + page[offset + PREFETCH_DISTANCE_BYTES];
    }
    prefetchedSum = sum;
  }

  /** Removes the addresses of entries that have only the hash of the record's key. */
  private void verifyCandidates(RecordBatch batch, int start, int selectedCount) {
    for (int position = 0; position < selectedCount; position++) {
      int index = selection[position];
      if (!hasKey(addresses[index], batch, start + index)) {
        addresses[index] = PageArena.NO_ADDRESS;
      }
    }
  }

  /** Returns how many of the selected records got an entry before memory was exhausted. */
  private int resolveMisses(RecordBatch batch, int start, int selectedCount) {
    for (int position = 0; position < selectedCount; position++) {
      int index = selection[position];
      // An earlier record of the chunk may have added the key.
      int address = table.findEntry(hashes[index]);
      if (address != PageArena.NO_ADDRESS && hasKey(address, batch, start + index)) {
        addresses[index] = address;
      } else if (!tryAddEntry(batch, start, index)) {
        return position;
      }
    }
    return selectedCount;
  }

  private boolean hasKey(int address, RecordBatch batch, int recordIndex) {
    return entries.hasKey(
        address,
        batch.getBytes(),
        batch.getKeyOffset(recordIndex),
        batch.getKeyLength(recordIndex));
  }

  private boolean tryAddEntry(RecordBatch batch, int start, int index) {
    int entryIndex = entries.getCount();
    int keyLength = batch.getKeyLength(start + index);
    int address =
        entries.addEntry(
            batch.getPartition(start + index),
            batch.getBytes(),
            batch.getKeyOffset(start + index),
            keyLength,
            ListAccumulator.PAYLOAD_BYTES);
    if (address == PageArena.NO_ADDRESS) {
      return false;
    }
    ByteArrays.setInt(
        entries.arena.getPage(address),
        KeyEntries.getPayloadOffset(address, keyLength),
        entryIndex);
    table.putEntry(hashes[index], address);
    addresses[index] = address;
    return true;
  }
}
