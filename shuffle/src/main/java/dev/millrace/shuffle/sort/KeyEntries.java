package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.shuffle.memory.TaskMemory;
import java.util.Arrays;

/**
 * The keys in a record buffer, numbered in order of insertion. Several entries may have equal keys.
 *
 * <pre>
 * entry:    sort key length (int), sort key, payload
 * sort key: partition (big-endian int), key
 * </pre>
 *
 * The unsigned byte order of sort keys is the order by partition and then by key, so neither the
 * sort nor the merge of spills knows about partitions.
 */
final class KeyEntries {
  static final int PARTITION_BYTES = Integer.BYTES;
  static final int SORT_KEY_OFFSET = Integer.BYTES;
  static final int KEY_OFFSET = SORT_KEY_OFFSET + PARTITION_BYTES;

  static final int MAX_PREFETCH_COUNT = 256;

  final PageArena arena;
  private final int maxCount;
  private final int[] prefetchAddresses = new int[MAX_PREFETCH_COUNT];
  private int[] addresses = new int[0];
  private int count;

  /** Whether an entry's index is its address, which saves a cache miss for each sorted entry. */
  private final boolean isIndexedByAddress;

  KeyEntries(TaskMemory memory, int maxCount) {
    this(memory, maxCount, false);
  }

  KeyEntries(TaskMemory memory, int maxCount, boolean isIndexedByAddress) {
    this.isIndexedByAddress = isIndexedByAddress;
    this.arena = new PageArena(memory);
    this.maxCount = maxCount;
  }

  int getCount() {
    return count;
  }

  int getAddress(int entryIndex) {
    return isIndexedByAddress ? entryIndex : addresses[entryIndex];
  }

  /** Returns the index of the entry that was added as number {@code ordinal}. Indexes ascend. */
  int getEntryIndex(int ordinal) {
    return isIndexedByAddress ? addresses[ordinal] : ordinal;
  }

  static int getSortKeyLength(byte[] page, int entryOffset) {
    return ByteArrays.getInt(page, entryOffset);
  }

  int getSortKeyLength(int entryIndex) {
    int address = getAddress(entryIndex);
    return getSortKeyLength(arena.getPage(address), PageArena.getOffset(address));
  }

  /** Returns how many bytes, at most {@code maxLength}, two sort keys share after {@code depth}. */
  int countSharedBytes(int entryIndex, int otherIndex, int depth, int maxLength) {
    int address = getAddress(entryIndex);
    int otherAddress = getAddress(otherIndex);
    return ByteArrays.countSharedBytes(
        arena.getPage(address),
        PageArena.getOffset(address) + SORT_KEY_OFFSET + depth,
        arena.getPage(otherAddress),
        PageArena.getOffset(otherAddress) + SORT_KEY_OFFSET + depth,
        Math.min(maxLength, getSortKeyLength(otherIndex) - depth));
  }

  /** Compares two sort keys that are equal in their first {@code depth} bytes, or end before. */
  int compareKeys(int entryIndex, int otherIndex, int depth) {
    byte[] page = arena.getPage(getAddress(entryIndex));
    byte[] otherPage = arena.getPage(getAddress(otherIndex));
    int offset = PageArena.getOffset(getAddress(entryIndex));
    int otherOffset = PageArena.getOffset(getAddress(otherIndex));
    int length = getSortKeyLength(page, offset);
    int otherLength = getSortKeyLength(otherPage, otherOffset);
    int remainingLength = Math.min(length, otherLength) - depth;
    offset += SORT_KEY_OFFSET + depth;
    otherOffset += SORT_KEY_OFFSET + depth;
    int sharedLength =
        ByteArrays.countSharedBytes(page, offset, otherPage, otherOffset, remainingLength);
    return sharedLength < remainingLength
        ? Byte.compareUnsigned(page[offset + sharedLength], otherPage[otherOffset + sharedLength])
        : length - otherLength;
  }

  /** Returns whether the entry at {@code address} has the given key. */
  boolean hasKey(int address, byte[] key, int offset, int length) {
    byte[] page = arena.getPage(address);
    int start = PageArena.getOffset(address) + KEY_OFFSET;
    int end = start + getSortKeyLength(page, PageArena.getOffset(address)) - PARTITION_BYTES;
    return Arrays.equals(page, start, end, key, offset, offset + length);
  }

  /** Loads at most {@link #MAX_PREFETCH_COUNT} entries into the cache. Sign bits are ignored. */
  void prefetchEntries(int[] entryIndexes, int start, int end) {
    for (int index = start; index < end; index++) {
      prefetchAddresses[index - start] = getAddress(entryIndexes[index] & Integer.MAX_VALUE);
    }
    arena.prefetchRanges(prefetchAddresses, 0, end - start);
  }

  /** Appends an entry without a payload; returns its address, or none if full. */
  int addEntry(int partition, byte[] key, int keyOffset, int keyLength) {
    int address = allocateEntry(KEY_OFFSET + keyLength);
    if (address != PageArena.NO_ADDRESS) {
      writeEntry(address, partition, keyLength, key, keyOffset, keyLength);
    }
    return address;
  }

  /**
   * Appends an entry whose payload is a record's value, unless the buffer is full. The value's
   * length precedes the entry, as an int, so that key and value are copied together.
   */
  boolean tryAddRecord(RecordBatch batch, int recordIndex) {
    int keyOffset = batch.getKeyOffset(recordIndex);
    int keyLength = batch.getKeyLength(recordIndex);
    int valueLength = batch.getValueLength(recordIndex);
    int start = allocateEntry(Integer.BYTES + KEY_OFFSET + keyLength + valueLength);
    if (start == PageArena.NO_ADDRESS) {
      return false;
    }
    ByteArrays.setInt(arena.getPage(start), PageArena.getOffset(start), valueLength);
    writeEntry(
        PageArena.advanceAddress(start, Integer.BYTES),
        batch.getPartition(recordIndex),
        keyLength,
        batch.getBytes(),
        keyOffset,
        keyLength + valueLength);
    return true;
  }

  private int allocateEntry(int length) {
    if (count == addresses.length) {
      if (count == maxCount) {
        return PageArena.NO_ADDRESS;
      }
      addresses = Arrays.copyOf(addresses, Math.min(maxCount, 2 * count + 1024));
    }
    return arena.allocateBytes(length);
  }

  private void writeEntry(
      int address, int partition, int keyLength, byte[] source, int offset, int length) {
    byte[] page = arena.getPage(address);
    int entryOffset = PageArena.getOffset(address);
    ByteArrays.setLong(
        page,
        entryOffset,
        (PARTITION_BYTES + keyLength) | Long.reverseBytes(Integer.toUnsignedLong(partition)));
    ByteArrays.copyPadded(source, offset, page, entryOffset + KEY_OFFSET, length);
    addresses[count++] = address;
  }

  void clear() {
    arena.releasePages();
    count = 0;
  }
}
