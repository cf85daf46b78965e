package dev.millrace.shuffle.sort;

import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.aggregate.LaneFolder;
import dev.millrace.shuffle.aggregate.ValueFolder;

/**
 * Folds the lanes of aggregated values in key entries. A value that would overflow its entry starts
 * another one for the key, and a key's entries are folded without a limit after the sort.
 */
final class AggregateBuffer implements SortBuffer {
  private static final int CHUNK_RECORD_COUNT = 256;

  private final KeyEntries entries;
  private final KeyTable table;
  private final KeySorter sorter;
  private final Aggregates aggregates;
  private final LaneFolder folder;
  private final int laneCount;

  // By a record's index within the chunk.
  private final int[] hashes = new int[CHUNK_RECORD_COUNT];
  private final int[] addresses = new int[CHUNK_RECORD_COUNT];

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private int prefetchedSum;

  /** Creates a buffer that uses the arrays of the empty {@code records}. */
  AggregateBuffer(RecordBuffer records, Aggregates aggregates) {
    this.entries = records.entries;
    this.table = records.table;
    this.sorter = records.sorter;
    this.aggregates = aggregates;
    this.folder = LaneFolder.getInstance(aggregates);
    this.laneCount = folder.getLaneCount();
  }

  @Override
  public int addRecords(RecordBatch batch, int startIndex) {
    int index = startIndex;
    while (index < batch.getRecordCount()) {
      int count = Math.min(batch.getRecordCount() - index, CHUNK_RECORD_COUNT);
      KeyTable.hashKeys(batch, index, count, hashes);
      table.findEntries(hashes, addresses, count);
      if (entries.getCount() > 0) {
        prefetchEntries(count, batch.getKeyLength(index));
      }
      int addedCount = addValues(batch, index, count);
      index += addedCount;
      if (addedCount < count) {
        break;
      }
    }
    return index;
  }

  @Override
  public SortedRecords sortRecords() {
    return new FoldedEntries(sorter.sortEntries());
  }

  @Override
  public void clear() {
    entries.clear();
    table.clear();
  }

  /** Loads the chunk's entries in a loop that is short enough for its cache misses to overlap. */
  private void prefetchEntries(int count, int keyLength) {
    int lastOffset = KeyEntries.KEY_OFFSET + keyLength + laneCount * Long.BYTES - 1;
    int sum = 0;
    for (int index = 0; index < count; index++) {
      int address = Math.max(0, addresses[index]);
      byte[] page = entries.arena.getPage(address);
      int offset = PageArena.getOffset(address);
      int lastIndex = Math.min(offset + lastOffset, page.length - 1);
      sum += page[offset] + page[(offset + lastIndex) >>> 1] + page[lastIndex];
    }
    prefetchedSum = sum;
  }

  /** Returns how many of the chunk's records were added before memory was exhausted. */
  private int addValues(RecordBatch batch, int start, int count) {
    for (int index = 0; index < count; index++) {
      if (!tryFold(addresses[index], batch, start + index)
          && !tryAddMissedRecord(hashes[index], addresses[index], batch, start + index)) {
        return index;
      }
    }
    return count;
  }

  private boolean tryFold(int address, RecordBatch batch, int recordIndex) {
    int keyLength = batch.getKeyLength(recordIndex);
    return address != PageArena.NO_ADDRESS
        && entries.hasKey(address, batch.getBytes(), batch.getKeyOffset(recordIndex), keyLength)
        && folder.tryFold(
            entries.arena.getPage(address),
            KeyEntries.getPayloadOffset(address, keyLength),
            batch.getLanes(),
            recordIndex * laneCount);
  }

  private boolean tryAddMissedRecord(
      int hash, int missedAddress, RecordBatch batch, int recordIndex) {
    // An earlier record of the chunk may have added the key.
    int address = table.findEntry(hash);
    if (address != missedAddress && tryFold(address, batch, recordIndex)) {
      return true;
    }
    int keyLength = batch.getKeyLength(recordIndex);
    address =
        entries.addEntry(
            batch.getPartition(recordIndex),
            batch.getBytes(),
            batch.getKeyOffset(recordIndex),
            keyLength,
            laneCount * Long.BYTES);
    if (address == PageArena.NO_ADDRESS) {
      return false;
    }
    folder.storeState(
        entries.arena.getPage(address),
        KeyEntries.getPayloadOffset(address, keyLength),
        batch.getLanes(),
        recordIndex * laneCount);
    table.putEntry(hash, address);
    return true;
  }

  /** Presents one value for each key. */
  private final class FoldedEntries extends BufferedRecords {
    private final RecordBatch encoded = new RecordBatch(1, 0);
    private final ValueFolder duplicates = new ValueFolder(aggregates);
    private boolean hasValue;

    FoldedEntries(int[] order) {
      super(AggregateBuffer.this.entries, order);
    }

    @Override
    public boolean nextKey() {
      hasValue = nextGroup();
      return hasValue;
    }

    @Override
    public boolean nextValue() {
      if (!hasValue) {
        return false;
      }
      hasValue = false;
      if (groupEnd - groupStart == 1) {
        valueLength = folder.encodeState(keyBytes, keyOffset + keyLength, encoded, 0);
        valueBytes = encoded.getBytes();
      } else {
        foldDuplicates();
      }
      return true;
    }

    private void foldDuplicates() {
      for (int position = groupStart; position < groupEnd; position++) {
        int address = entries.getAddress(getEntryIndex(position));
        duplicates.addState(
            entries.arena.getPage(address),
            PageArena.getOffset(address) + KeyEntries.SORT_KEY_OFFSET + keyLength);
      }
      valueLength = duplicates.finishValue();
      valueBytes = duplicates.getValueBytes();
    }
  }
}
