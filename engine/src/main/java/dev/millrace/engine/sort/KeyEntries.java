package dev.millrace.engine.sort;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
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

  final PageArena arena;
  private final int maxCount;
  private int[] addresses = new int[0];
  private int count;

  KeyEntries(TaskMemory memory, int maxCount) {
    this.arena = new PageArena(memory);
    this.maxCount = maxCount;
  }

  int getCount() {
    return count;
  }

  int getAddress(int entryIndex) {
    return addresses[entryIndex];
  }

  static int getSortKeyLength(byte[] page, int entryOffset) {
    return ByteArrays.getInt(page, entryOffset);
  }

  /** Appends an entry with an unspecified payload; returns its address, or none if full. */
  int addEntry(int partition, byte[] key, int keyOffset, int keyLength, int payloadBytes) {
    if (count == addresses.length) {
      if (count == maxCount) {
        return PageArena.NO_ADDRESS;
      }
      addresses = Arrays.copyOf(addresses, Math.min(maxCount, 2 * count + 1024));
    }
    int address = arena.allocateBytes(KEY_OFFSET + keyLength + payloadBytes);
    if (address != PageArena.NO_ADDRESS) {
      byte[] page = arena.getPage(address);
      int offset = PageArena.getOffset(address);
      ByteArrays.setInt(page, offset, PARTITION_BYTES + keyLength);
      ByteArrays.setInt(page, offset + SORT_KEY_OFFSET, Integer.reverseBytes(partition));
      System.arraycopy(key, keyOffset, page, offset + KEY_OFFSET, keyLength);
      addresses[count++] = address;
    }
    return address;
  }

  void clear() {
    arena.releasePages();
    count = 0;
  }
}
