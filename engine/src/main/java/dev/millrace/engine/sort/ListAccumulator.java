package dev.millrace.engine.sort;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.RecordBatch;
import java.util.Arrays;

/**
 * Keeps every value, in emission order, with the index of its key entry. Once the entries are
 * sorted, one counting sort puts the values in order without comparing keys.
 */
final class ListAccumulator implements ValueAccumulator {
  /** Holds each value as its length (int) and its bytes. */
  private final PageArena arena;

  private final int maxValueCount;
  private int[] addresses = new int[0];
  private int[] entryIndexes = new int[0];
  private int[] sortedAddresses = new int[0];

  /** For each entry, the position after its last value in {@link #sortedAddresses}. */
  private int[] entryEnds = new int[0];

  private int valueCount;

  ListAccumulator(TaskMemory memory, int maxValueCount) {
    this.arena = new PageArena(memory);
    this.maxValueCount = maxValueCount;
  }

  @Override
  public int getPayloadBytes() {
    return Integer.BYTES;
  }

  @Override
  public boolean reserveValue(RecordBatch batch, int recordIndex) {
    if (valueCount == addresses.length && !tryGrowArrays()) {
      return false;
    }
    int length = batch.getValueLength(recordIndex);
    int address = arena.allocateBytes(Integer.BYTES + length);
    if (address == PageArena.NO_ADDRESS) {
      return false;
    }
    byte[] page = arena.getPage(address);
    int offset = PageArena.getOffset(address);
    ByteArrays.setInt(page, offset, length);
    System.arraycopy(
        batch.getBytes(), batch.getValueOffset(recordIndex), page, offset + Integer.BYTES, length);
    addresses[valueCount] = address;
    return true;
  }

  @Override
  public void startEntry(
      int entryIndex, byte[] page, int offset, RecordBatch batch, int recordIndex) {
    ByteArrays.setInt(page, offset, entryIndex);
    entryIndexes[valueCount++] = entryIndex;
  }

  @Override
  public boolean tryAddValue(byte[] page, int offset, RecordBatch batch, int recordIndex) {
    entryIndexes[valueCount++] = ByteArrays.getInt(page, offset);
    return true;
  }

  @Override
  public BufferedRecords openRecords(KeyEntries entries, int[] order) {
    int entryCount = entries.getCount();
    if (sortedAddresses.length < valueCount) {
      sortedAddresses = new int[addresses.length];
    }
    if (entryEnds.length < entryCount) {
      entryEnds = new int[order.length];
    }
    countValues(entryCount);
    computeEntryStarts(order, entryCount);
    distributeValues();
    return new ListRecords(entries, order);
  }

  @Override
  public void clear() {
    arena.releasePages();
    valueCount = 0;
  }

  private void countValues(int entryCount) {
    Arrays.fill(entryEnds, 0, entryCount, 0);
    for (int index = 0; index < valueCount; index++) {
      entryEnds[entryIndexes[index]]++;
    }
  }

  private void computeEntryStarts(int[] order, int entryCount) {
    int start = 0;
    for (int position = 0; position < entryCount; position++) {
      int entryIndex = order[position] & ~KeySorter.DUPLICATE_FLAG;
      int count = entryEnds[entryIndex];
      entryEnds[entryIndex] = start;
      start += count;
    }
  }

  private void distributeValues() {
    for (int index = 0; index < valueCount; index++) {
      sortedAddresses[entryEnds[entryIndexes[index]]++] = addresses[index];
    }
  }

  private boolean tryGrowArrays() {
    if (valueCount == maxValueCount) {
      return false;
    }
    int capacity = Math.min(maxValueCount, 2 * valueCount + 1024);
    entryIndexes = Arrays.copyOf(entryIndexes, capacity);
    addresses = Arrays.copyOf(addresses, capacity);
    return true;
  }

  private final class ListRecords extends BufferedRecords {
    private int position;
    private int end;

    ListRecords(KeyEntries entries, int[] order) {
      super(entries, order);
    }

    @Override
    public boolean nextKey() {
      position = end;
      if (!nextGroup()) {
        return false;
      }
      end = entryEnds[getEntryIndex(groupEnd - 1)];
      return true;
    }

    @Override
    public boolean nextValue() {
      if (position == end) {
        return false;
      }
      int address = sortedAddresses[position++];
      valueBytes = arena.getPage(address);
      valueLength = ByteArrays.getInt(valueBytes, PageArena.getOffset(address));
      valueOffset = PageArena.getOffset(address) + Integer.BYTES;
      return true;
    }
  }
}
