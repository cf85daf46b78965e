package dev.millrace.engine.sort;

import dev.millrace.engine.memory.ByteArrays;
import java.util.Arrays;

/**
 * An open-addressing index from keys to their entries. It may forget any key, because the sort
 * brings entries with equal keys together anyway; it only saves memory and sorting. No input can
 * therefore make a look-up slow.
 *
 * <p>It must never return an entry other than the key's latest, because a value added to an older
 * entry would be sorted before values that were emitted earlier.
 */
final class KeyTable {
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MAX_PROBE_COUNT = 32;

  /** Up to this size, the slots and their entries stay in the L2 cache. */
  private static final int MAX_CACHED_SLOT_COUNT = 8 << 10;

  private final KeyEntries entries;
  private final int maxSlotCount;
  private final int[] candidateAddresses = new int[RecordBuffer.CHUNK_RECORD_COUNT];

  /** The key's hash in the high half and its entry's address plus 1 in the low half; 0 if empty. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int keyCount;

  /** The slot at which the latest {@link #findEntry} stopped. */
  private int latestSlotIndex;

  KeyTable(KeyEntries entries, int maxKeyCount) {
    this.entries = entries;
    this.maxSlotCount = Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(2 * maxKeyCount));
  }

  /** Hashes a padded key. The function is unrelated to the one that chooses partitions. */
  static int hashKey(byte[] key, int offset, int length) {
    long hash = length * 0xC2B2AE3D27D4EB4FL;
    int position = offset;
    int remaining = length;
    for (; remaining > 32; remaining -= 16, position += 16) {
      hash =
          mixWords(ByteArrays.getLong(key, position), ByteArrays.getLong(key, position + 8) ^ hash);
    }
    hash =
        mixWords(
            ByteArrays.getMaskedWord(key, position, remaining, 0),
            ByteArrays.getMaskedWord(key, position, remaining, 1) ^ hash);
    return (int)
        mixWords(
            ByteArrays.getMaskedWord(key, position, remaining, 2),
            ByteArrays.getMaskedWord(key, position, remaining, 3) ^ hash);
  }

  /** Loads the first slot of each hash, and the entry that it names, with overlapping misses. */
  void prefetchKeys(int[] hashes, int count) {
    if (slots.length <= MAX_CACHED_SLOT_COUNT || keyCount == 0) {
      return;
    }
    for (int index = 0; index < count; index++) {
      long slot = slots[hashes[index] & (slots.length - 1)];
      // A branch here would be unpredictable. Address 0, which a mismatch yields, is always valid.
      int matchMask = (int) ((((slot >>> 32) ^ Integer.toUnsignedLong(hashes[index])) - 1) >> 63);
      candidateAddresses[index] = Math.max(0, ((int) slot & matchMask) - 1);
    }
    entries.arena.prefetchRanges(candidateAddresses, 0, count);
  }

  /** Returns the address of the key's entry, or {@link PageArena#NO_ADDRESS}. */
  int findEntry(int hash, byte[] key, int offset, int length) {
    int mask = slots.length - 1;
    int lastIndex = (hash + MAX_PROBE_COUNT - 1) & mask;
    for (int index = hash & mask; ; index = (index + 1) & mask) {
      long slot = slots[index];
      int address = (int) slot - 1;
      latestSlotIndex = index;
      if (slot == 0
          || ((int) (slot >>> 32) == hash && entries.hasKey(address, key, offset, length))) {
        return address;
      }
      if (index == lastIndex) {
        return PageArena.NO_ADDRESS;
      }
    }
  }

  /** Makes {@code address} the entry of the key that was last passed to {@link #findEntry}. */
  void putEntry(int hash, int address) {
    slots[latestSlotIndex] = (long) hash << 32 | (address + 1);
    if (++keyCount > slots.length / 2) {
      if (slots.length < maxSlotCount) {
        growSlots();
      } else {
        clear();
      }
    }
  }

  /** Forgets all keys, and sizes the table for about as many again. */
  void clear() {
    if (keyCount < slots.length / 16) {
      slots = new long[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(keyCount))];
    } else {
      Arrays.fill(slots, 0);
    }
    keyCount = 0;
  }

  private static long mixWords(long first, long second) {
    long left = first ^ 0x9E3779B97F4A7C15L;
    long right = second ^ 0xD6E8FEB86659FD93L;
    return Math.multiplyHigh(left, right) ^ (left * right);
  }

  private void growSlots() {
    long[] grown = new long[2 * slots.length];
    int mask = grown.length - 1;
    for (long slot : slots) {
      // A key beyond the probe limit is dropped. Kept, it would be missed and then added again.
      for (int probe = 0; slot != 0 && probe < MAX_PROBE_COUNT; probe++) {
        int index = ((int) (slot >>> 32) + probe) & mask;
        if (grown[index] == 0) {
          grown[index] = slot;
          break;
        }
      }
    }
    slots = grown;
  }
}
