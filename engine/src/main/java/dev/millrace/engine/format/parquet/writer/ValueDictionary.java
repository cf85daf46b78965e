package dev.millrace.engine.format.parquet.writer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** Numbers a column chunk's distinct values in the order of their first use. */
final class ValueDictionary {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  /** The content of the dictionary page. */
  final PageBuffer entries = new PageBuffer();

  private int entryCount;

  /** Entry {@code i} is {@code entries.bytes[offsets[i], offsets[i + 1])}. */
  private int[] offsets = new int[9];

  /** An open-addressing table, at most half full, of entry indexes plus 1. */
  private int[] slots = new int[16];

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the index of a value in the PLAIN encoding, which it adds if it is new. */
  int findOrAdd(byte[] bytes, int start, int end) {
    int slot = findSlot(bytes, start, end);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    entries.writeBytes(bytes, start, end - start);
    slots[slot] = ++entryCount;
    offsets[entryCount] = entries.length;
    if (2 * entryCount == slots.length) {
      offsets = Arrays.copyOf(offsets, slots.length + 1);
      slots = new int[2 * slots.length];
      for (int index = 0; index < entryCount; index++) {
        slots[findSlot(entries.bytes, offsets[index], offsets[index + 1])] = index + 1;
      }
    }
    return entryCount - 1;
  }

  private int findSlot(byte[] bytes, int start, int end) {
    int mask = slots.length - 1;
    int slot = (int) HASHER.hashBytesToLong(bytes, start, end - start) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int entryEnd = offsets[slots[slot]];
      if (Arrays.equals(entries.bytes, offsets[slots[slot] - 1], entryEnd, bytes, start, end)) {
        break;
      }
    }
    return slot;
  }
}
