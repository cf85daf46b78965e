package dev.millrace.shuffle.sort;

import dev.millrace.shuffle.memory.TaskMemory;
import java.util.Arrays;

/**
 * The rows of an {@link AggregateBuffer} in one array, and a hash index of them. A row has the
 * lanes of a state and then the {@link KeyWords} of its key. A slot has one instance, which keeps
 * its arrays.
 *
 * <p>The index may forget a key, because the sort brings entries with equal keys together anyway.
 * No input can therefore make a look-up slow.
 */
final class AggregateTable {
  /** An empty slot has the offset of a row of zeros, which matches no key. */
  static final int NO_ROW = 0;

  static final int MAX_PROBE_COUNT = 16;

  private static final int MIN_SLOT_COUNT = 4096;
  private static final int MIN_SLOTS_PER_ROW = 3;
  private static final int MAX_ROW_ARRAY_LENGTH = 1 << 30;

  private final TaskMemory memory;

  /** Row {@code i + 1} belongs to entry {@code i}. */
  long[] rows = {};

  /** The offsets of rows, with linear probing. */
  int[] slots = new int[MIN_SLOT_COUNT];

  int laneCount;
  int wordCount;

  /** By entry index. */
  private int[] hashes = {};

  private int entryCount;

  /** The rows of earlier entries have the words of another width. */
  private int firstIndexedEntry;

  /** How much of {@link #rows} is reserved in the task's memory, and may be used. */
  private int reservedLength;

  AggregateTable(TaskMemory memory) {
    this.memory = memory;
  }

  int getRowOffset(int entryIndex) {
    return (entryIndex + 1) * (laneCount + wordCount);
  }

  /** Makes room for one more row, unless memory is exhausted. An empty table always has room. */
  boolean tryReserveRow() {
    return getRowOffset(entryCount + 1) <= reservedLength || tryResizeRows(wordCount);
  }

  /** Appends a reserved row, whose content the caller writes; returns its offset. */
  int addRow(int hash, int slotIndex) {
    if (entryCount == hashes.length) {
      hashes = Arrays.copyOf(hashes, entryCount + entryCount / 2 + MIN_SLOT_COUNT);
    }
    hashes[entryCount] = hash;
    int offset = getRowOffset(entryCount++);
    slots[slotIndex] = offset;
    if (entryCount * MIN_SLOTS_PER_ROW > slots.length) {
      growSlots();
    }
    return offset;
  }

  /** Gives keys one more word and forgets the present ones, unless memory is exhausted. */
  boolean tryWidenKeys() {
    if (!tryResizeRows(wordCount + 1)) {
      return false;
    }
    firstIndexedEntry = entryCount;
    Arrays.fill(slots, NO_ROW);
    return true;
  }

  /** Discards all rows. The index keeps a size that suits as many rows again. */
  void clear() {
    if (entryCount > 0) {
      if (slots.length > MIN_SLOT_COUNT && entryCount * MIN_SLOTS_PER_ROW < slots.length / 4) {
        slots = new int[MIN_SLOT_COUNT];
      } else {
        Arrays.fill(slots, NO_ROW);
      }
    }
    memory.releaseBytes((long) reservedLength * Long.BYTES);
    if ((long) rows.length * Long.BYTES > memory.getMergeBudgetBytes()) {
      rows = new long[0];
    }
    reservedLength = 0;
    entryCount = 0;
    firstIndexedEntry = 0;
  }

  /** Reserves rows of {@code newWordCount} key words for more than the present entries. */
  private boolean tryResizeRows(int newWordCount) {
    int width = laneCount + newWordCount;
    long length = (2L + 2L * entryCount) * width;
    if (entryCount == 0) {
      length = Math.max(length, memory.getPageBytes() / Long.BYTES);
      memory.reserveBytes(length * Long.BYTES);
    } else if (length > MAX_ROW_ARRAY_LENGTH || !memory.tryReserveBytes(length * Long.BYTES)) {
      return false;
    }
    // Both arrays exist during the copy, so the old reservation ends last.
    int oldLength = reservedLength;
    reservedLength += (int) length;
    long[] target = rows.length >= length ? rows : new long[(int) length];
    if (newWordCount != wordCount) {
      for (int entry = entryCount - 1; entry >= 0; entry--) {
        System.arraycopy(rows, getRowOffset(entry), target, (entry + 1) * width, laneCount);
      }
    } else if (rows.length < length) {
      System.arraycopy(rows, 0, target, 0, oldLength);
    }
    Arrays.fill(target, 0, width, 0);
    rows = target;
    wordCount = newWordCount;
    reservedLength -= oldLength;
    memory.releaseBytes((long) oldLength * Long.BYTES);
    return true;
  }

  /** Inserts in order of arrival, so that frequent keys keep their first slots. */
  private void growSlots() {
    int[] grown = new int[2 * slots.length];
    int mask = grown.length - 1;
    for (int entry = firstIndexedEntry; entry < entryCount; entry++) {
      int index = hashes[entry] & mask;
      for (int probe = 1; probe < MAX_PROBE_COUNT && grown[index] != NO_ROW; probe++) {
        index = (index + 1) & mask;
      }
      grown[index] = getRowOffset(entry);
    }
    slots = grown;
  }
}
