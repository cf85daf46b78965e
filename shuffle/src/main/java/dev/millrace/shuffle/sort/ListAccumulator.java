package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.shuffle.memory.TaskMemory;
import java.util.Arrays;

/**
 * Keeps every value, in emission order, with the index of its key entry. Once the entries are
 * sorted, one counting sort puts the values in order without comparing keys.
 *
 * <p>A value is represented by a 64-bit handle. Up to 7 bytes are stored in the handle itself, with
 * their length in the top byte, so that reading them in sorted order needs no random access. Any
 * other handle is negative and holds the length above an address in the arena.
 */
final class ListAccumulator {

  private static final int MAX_INLINE_BYTES = 7;
  private static final int INLINE_LENGTH_SHIFT = MAX_INLINE_BYTES * Byte.SIZE;

  private final PageArena arena;
  private final int maxValueCount;
  private long[] handles = new long[0];
  private int[] entryIndexes = new int[0];
  private long[] sortedHandles = new long[0];

  /** By entry index: the number of values, and later the next position in the sorted handles. */
  private int[] entryCursors = new int[0];

  /** By position in the sorted order of entries: the end of the entry's sorted handles. */
  private int[] sortedEnds = new int[0];

  private int valueCount;

  ListAccumulator(TaskMemory memory, int maxValueCount) {
    this.arena = new PageArena(memory);
    this.maxValueCount = maxValueCount;
  }

  /** Adds a record's value to an entry, unless memory is exhausted. */
  boolean tryAddValue(int entryIndex, RecordBatch batch, int recordIndex) {
    if (!tryStoreValue(batch, recordIndex)) {
      return false;
    }
    entryIndexes[valueCount++] = entryIndex;
    return true;
  }

  private boolean tryStoreValue(RecordBatch batch, int recordIndex) {
    if (valueCount == handles.length && !tryGrowArrays()) {
      return false;
    }
    int offset = batch.getValueOffset(recordIndex);
    int length = batch.getValueLength(recordIndex);
    if (length <= MAX_INLINE_BYTES) {
      handles[valueCount] =
          ((long) length << INLINE_LENGTH_SHIFT)
              | ByteArrays.getMaskedWord(batch.getBytes(), offset, length, 0);
      return true;
    }
    int address = arena.allocateBytes(length);
    if (address == PageArena.NO_ADDRESS) {
      return false;
    }
    ByteArrays.copyPadded(
        batch.getBytes(), offset, arena.getPage(address), PageArena.getOffset(address), length);
    handles[valueCount] = Long.MIN_VALUE | ((long) length << Integer.SIZE) | address;
    return true;
  }

  BufferedRecords openRecords(KeyEntries entries, int[] order) {
    int entryCount = entries.getCount();
    if (sortedHandles.length < valueCount) {
      sortedHandles = new long[Math.min(handles.length, valueCount + valueCount / 8)];
    }
    if (sortedEnds.length < entryCount) {
      entryCursors = new int[order.length];
      sortedEnds = new int[order.length];
    }
    countValues(entryCount);
    computeEntryStarts(order, entryCount);
    distributeValues();
    return new ListRecords(entries, order);
  }

  void clear() {
    arena.releasePages();
    valueCount = 0;
  }

  private void countValues(int entryCount) {
    Arrays.fill(entryCursors, 0, entryCount, 0);
    for (int index = 0; index < valueCount; index++) {
      entryCursors[entryIndexes[index]]++;
    }
  }

  private void computeEntryStarts(int[] order, int entryCount) {
    int start = 0;
    for (int position = 0; position < entryCount; position++) {
      int entryIndex = order[position] & ~KeySorter.DUPLICATE_FLAG;
      int count = entryCursors[entryIndex];
      entryCursors[entryIndex] = start;
      start += count;
      sortedEnds[position] = start;
    }
  }

  private void distributeValues() {
    for (int index = 0; index < valueCount; index++) {
      sortedHandles[entryCursors[entryIndexes[index]]++] = handles[index];
    }
  }

  private boolean tryGrowArrays() {
    if (valueCount == maxValueCount) {
      return false;
    }
    int capacity = Math.min(maxValueCount, valueCount + valueCount / 2 + 1024);
    entryIndexes = Arrays.copyOf(entryIndexes, capacity);
    handles = Arrays.copyOf(handles, capacity);
    return true;
  }

  private final class ListRecords extends BufferedRecords {
    private final byte[] inlineValue = new byte[Long.BYTES + TaskMemory.PADDING_BYTES];
    private final int[] prefetchAddresses = new int[PREFETCH_COUNT];
    private int position;
    private int end;
    private int prefetchedValueEnd;

    ListRecords(KeyEntries entries, int[] order) {
      super(entries, order);
    }

    @Override
    public boolean nextKey() {
      position = end;
      // A key has no values if memory was exhausted after its entry had been added.
      while (position == end) {
        if (!nextGroup()) {
          return false;
        }
        end = sortedEnds[groupEnd - 1];
      }
      return true;
    }

    @Override
    public boolean nextValue() {
      if (position == end) {
        return false;
      }
      long handle = sortedHandles[position];
      if (handle >= 0) {
        ByteArrays.setLong(inlineValue, 0, handle);
        valueBytes = inlineValue;
        valueOffset = 0;
        valueLength = (int) (handle >>> INLINE_LENGTH_SHIFT);
      } else {
        if (position >= prefetchedValueEnd) {
          prefetchValues();
        }
        valueBytes = arena.getPage((int) handle);
        valueOffset = PageArena.getOffset((int) handle);
        valueLength = (int) (handle >>> Integer.SIZE) & Integer.MAX_VALUE;
      }
      position++;
      return true;
    }

    private void prefetchValues() {
      prefetchedValueEnd = Math.min(valueCount, position + PREFETCH_COUNT);
      int addressCount = 0;
      for (int index = position; index < prefetchedValueEnd; index++) {
        prefetchAddresses[addressCount] = (int) sortedHandles[index];
        addressCount += (int) (sortedHandles[index] >>> 63);
      }
      arena.prefetchRanges(prefetchAddresses, 0, addressCount);
    }
  }
}
