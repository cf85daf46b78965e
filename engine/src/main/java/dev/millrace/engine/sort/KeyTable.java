package dev.millrace.engine.sort;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/**
 * An open-addressing index from keys to their entries. It may forget any key, because the sort
 * brings entries with equal keys together anyway; it only saves memory and sorting.
 */
final class KeyTable {
  /** Not the function that chooses partitions, so that the two are independent. */
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private static final int MIN_SLOT_COUNT = 16;

  private final PageArena arena;
  private final int maxSlotCount;

  /** The key's hash in the high half and its entry's address plus 1 in the low half; 0 if empty. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int keyCount;

  /** The slot at which the latest {@link #findEntry} stopped. */
  private int latestSlotIndex;

  KeyTable(PageArena arena, int maxKeyCount) {
    this.arena = arena;
    this.maxSlotCount = Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(2 * maxKeyCount));
  }

  static int hashKey(byte[] key, int offset, int length) {
    return (int) HASHER.hashBytesToLong(key, offset, length);
  }

  /** Returns the address of the key's entry, or {@link PageArena#NO_ADDRESS}. */
  int findEntry(int hash, byte[] key, int offset, int length) {
    int mask = slots.length - 1;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      int address = (int) slot - 1;
      if (slot == 0 || ((int) (slot >>> 32) == hash && hasKey(address, key, offset, length))) {
        latestSlotIndex = index;
        return address;
      }
    }
  }

  /** Makes {@code address} the entry of the key that was last passed to {@link #findEntry}. */
  void putEntry(int hash, int address) {
    if (slots[latestSlotIndex] == 0) {
      if (keyCount >= maxSlotCount / 4 * 3) {
        return;
      }
      keyCount++;
    }
    slots[latestSlotIndex] = (long) hash << 32 | (address + 1);
    if (keyCount > slots.length / 2 && slots.length < maxSlotCount) {
      growSlots();
    }
  }

  void clear() {
    slots = new long[MIN_SLOT_COUNT];
    keyCount = 0;
  }

  private boolean hasKey(int address, byte[] key, int offset, int length) {
    byte[] page = arena.getPage(address);
    int entryOffset = PageArena.getOffset(address);
    int start = entryOffset + KeyEntries.KEY_OFFSET;
    return KeyEntries.getSortKeyLength(page, entryOffset) == KeyEntries.PARTITION_BYTES + length
        && Arrays.equals(page, start, start + length, key, offset, offset + length);
  }

  private void growSlots() {
    long[] grown = new long[2 * slots.length];
    int mask = grown.length - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int index = (int) (slot >>> 32) & mask;
        while (grown[index] != 0) {
          index = (index + 1) & mask;
        }
        grown[index] = slot;
      }
    }
    slots = grown;
  }
}
