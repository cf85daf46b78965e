package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import java.util.Arrays;

/**
 * A set-associative cache from key hashes to entry addresses. It may forget any key, because the
 * sort brings entries with equal keys together anyway; it only saves memory and sorting. No input
 * can therefore make a look-up slow.
 *
 * <p>It starts at a size that fits in the L2 cache, and grows only if evicted keys recur. Keys that
 * contain a time or a session seldom do.
 *
 * <p>It must never return an entry other than the key's latest, because a value added to an older
 * entry would be sorted before values that were emitted earlier. A bucket therefore evicts in order
 * of insertion, and a look-up prefers the highest address.
 */
final class KeyTable {
  private static final int BUCKET_SLOT_COUNT = 4;
  private static final int INITIAL_SLOT_COUNT = 16 << 10;
  private static final int MAX_SLOTS_PER_INSERTION = 6;

  // One hash in 2^SAMPLING_BITS is also stored in a sample that outlasts its eviction.
  private static final int SAMPLING_BITS = 5;
  private static final int RECURRENCES_PER_DECISION = 16;

  /** The table grows if more than one look-up in this many is for an evicted key. */
  private static final int LOOKUPS_PER_TOLERATED_RECURRENCE = 64;

  private final int maxSlotCount;
  private final int[] sampledHashes;

  /**
   * A hash in the high half and its entry's address plus 1 in the low half; 0 if empty. The first
   * slot of a bucket is its latest.
   */
  private long[] slots;

  private int slotCount;
  private int insertionCount;
  private int recurrenceCount;
  private long lookupCount;

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private long prefetchedSum;

  KeyTable(int maxKeyCount) {
    maxSlotCount = Math.max(1 << SAMPLING_BITS, Integer.highestOneBit(2 * maxKeyCount));
    sampledHashes = new int[Math.min(INITIAL_SLOT_COUNT, maxSlotCount >>> SAMPLING_BITS)];
    slots = new long[getInitialSlotCount()];
    slotCount = slots.length;
  }

  /** Hashes the keys of {@code count} records from {@code start}. */
  static void hashKeys(RecordBatch batch, int start, int count, int[] hashes) {
    byte[] bytes = batch.getBytes();
    for (int index = 0; index < count; index++) {
      hashes[index] =
          hashKey(bytes, batch.getKeyOffset(start + index), batch.getKeyLength(start + index));
    }
  }

  /** Hashes a padded key. The function is unrelated to the one that chooses partitions. */
  static int hashKey(byte[] key, int offset, int length) {
    long hash = length * 0xC2B2AE3D27D4EB4FL;
    if (length <= 16) {
      hash ^= mixWords(ByteArrays.getMaskedWord(key, offset, length, 0), hash);
      return (int) mixWords(ByteArrays.getMaskedWord(key, offset, length, 1), hash);
    }
    int lastPair = offset + length - 16;
    hash = mixPair(key, offset, hash);
    for (int position = offset + 16; position < lastPair; position += 16) {
      hash = mixPair(key, position, hash);
    }
    return (int) mixPair(key, lastPair, hash);
  }

  /** Calls {@link #findEntry} for the first {@code count} hashes, with overlapping cache misses. */
  void findEntries(int[] hashes, int[] addresses, int count) {
    // A look-up has so many instructions that few would overlap without this loop.
    long sum = 0;
    for (int index = 0; index < count; index++) {
      int bucket = getBucket(hashes[index]);
      sum += slots[bucket] + slots[bucket + BUCKET_SLOT_COUNT - 1];
    }
    prefetchedSum = sum;
    for (int index = 0; index < count; index++) {
      addresses[index] = findEntry(hashes[index]);
    }
    lookupCount += count;
  }

  /** Returns the highest address stored for {@code hash}, or {@link PageArena#NO_ADDRESS}. */
  int findEntry(int hash) {
    int bucket = getBucket(hash);
    // The XOR makes matching slots less than all others, and inverts the order of their addresses.
    long pattern = (long) (hash ^ Integer.MIN_VALUE) << 32 | 0xFFFFFFFFL;
    long least =
        Math.min(
            Math.min(slots[bucket + 3] ^ pattern, slots[bucket] ^ pattern),
            Math.min(slots[bucket + 1] ^ pattern, slots[bucket + 2] ^ pattern));
    return ~(int) Math.min(least, Long.MIN_VALUE | 0xFFFFFFFFL) - 1;
  }

  /** Stores the address of a new entry, which exceeds that of each earlier entry of its key. */
  void putEntry(int hash, int address) {
    int bucket = getBucket(hash);
    slots[bucket + 3] = slots[bucket + 2];
    slots[bucket + 2] = slots[bucket + 1];
    slots[bucket + 1] = slots[bucket];
    slots[bucket] = (long) hash << 32 | (address + 1);
    insertionCount++;
    if (hash >>> (Integer.SIZE - SAMPLING_BITS) == 1) {
      sampleHash(hash);
    }
  }

  /** Forgets all keys and returns to the initial size. */
  void clear() {
    slotCount = getInitialSlotCount();
    Arrays.fill(slots, 0, slotCount, 0);
    Arrays.fill(sampledHashes, 0);
    insertionCount = 0;
    recurrenceCount = 0;
    lookupCount = 0;
  }

  /** Scales with small budgets, so that tests with little memory also make the table grow. */
  private int getInitialSlotCount() {
    return Math.min(INITIAL_SLOT_COUNT, maxSlotCount / 8);
  }

  private int getBucket(int hash) {
    return hash & (slotCount - BUCKET_SLOT_COUNT);
  }

  private void sampleHash(int hash) {
    int index = hash & (sampledHashes.length - 1);
    if (sampledHashes[index] == hash && ++recurrenceCount == RECURRENCES_PER_DECISION) {
      if (lookupCount / LOOKUPS_PER_TOLERATED_RECURRENCE < recurrenceCount << SAMPLING_BITS
          && 2L * slotCount
              <= Math.min(maxSlotCount, (long) insertionCount * MAX_SLOTS_PER_INSERTION)) {
        splitBuckets();
      }
      recurrenceCount = 0;
      lookupCount = 0;
    }
    sampledHashes[index] = hash;
  }

  /** Doubles the table in place. The slots of each bucket keep their order. */
  private void splitBuckets() {
    if (slots.length == slotCount) {
      slots = Arrays.copyOf(slots, 2 * slotCount);
    } else {
      Arrays.fill(slots, slotCount, 2 * slotCount, 0);
    }
    for (int bucket = 0; bucket < slotCount; bucket += BUCKET_SLOT_COUNT) {
      splitBucket(bucket);
    }
    slotCount *= 2;
  }

  private void splitBucket(int bucket) {
    int lowIndex = bucket;
    int highIndex = bucket + slotCount;
    for (int step = 0; step < BUCKET_SLOT_COUNT; step++) {
      long slot = slots[bucket + step];
      slots[bucket + step] = 0;
      // -1 if the slot moves to the new half, and otherwise 0. A branch would be unpredictable.
      int moveMask = -((int) (slot >>> 32) & slotCount) >> 31;
      slots[(lowIndex & ~moveMask) | (highIndex & moveMask)] = slot;
      lowIndex += 1 + moveMask;
      highIndex -= moveMask;
    }
  }

  private static long mixPair(byte[] key, int offset, long hash) {
    return mixWords(ByteArrays.getLong(key, offset), ByteArrays.getLong(key, offset + 8) ^ hash);
  }

  private static long mixWords(long first, long second) {
    long left = first ^ 0x9E3779B97F4A7C15L;
    long right = second ^ 0xD6E8FEB86659FD93L;
    return Math.multiplyHigh(left, right) ^ (left * right);
  }
}
