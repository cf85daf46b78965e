package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import java.util.Arrays;

/**
 * Lists of records in an arena. A record is the length of its value, as an int, and a key entry
 * whose payload is the value.
 *
 * <p>Appending to hundreds of lists would miss the cache for each record. So each bucket has a
 * staging area that is reused, and a full one is copied to the end of the arena as a chunk.
 */
final class RangeBuckets {
  private static final int NO_CHUNK = -1;

  private final KeyEntries entries;
  private final PageArena arena;
  private final int stagingBytes;

  // By bucket index.
  private final int[] stagingAddresses;
  private final int[] stagedLengths;
  private final int[] firstChunks;
  private final int[] lastChunks;

  // By chunk index.
  private int[] chunkAddresses = new int[0];
  private int[] chunkLengths = new int[0];
  private int[] nextChunks = new int[0];
  private int chunkCount;

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private int prefetchedSum;

  RangeBuckets(KeyEntries entries, int bucketCount, int stagingBytes) {
    this.entries = entries;
    this.arena = entries.arena;
    this.stagingBytes = stagingBytes;
    stagingAddresses = new int[bucketCount];
    stagedLengths = new int[bucketCount];
    firstChunks = new int[bucketCount];
    lastChunks = new int[bucketCount];
    clear();
  }

  /** Empties all buckets, and leaves their records in the arena. */
  void clear() {
    Arrays.fill(stagingAddresses, PageArena.NO_ADDRESS);
    Arrays.fill(stagedLengths, 0);
    Arrays.fill(firstChunks, NO_CHUNK);
    chunkCount = 0;
  }

  /** Appends a copy of a record, unless memory is exhausted. */
  boolean tryAddRecord(int bucketIndex, int partition, RecordBatch batch, int recordIndex) {
    int keyLength = batch.getKeyLength(recordIndex);
    int valueLength = batch.getValueLength(recordIndex);
    int length = computeRecordBytes(KeyEntries.PARTITION_BYTES + keyLength, valueLength);
    int stagedLength = stagedLengths[bucketIndex];
    int address;
    if (stagedLength > 0 && length <= stagingBytes - stagedLength) {
      address = PageArena.advanceAddress(stagingAddresses[bucketIndex], stagedLength);
      stagedLengths[bucketIndex] = stagedLength + length;
    } else {
      address = allocateInNewChunk(bucketIndex, length);
      if (address == PageArena.NO_ADDRESS) {
        return false;
      }
    }
    byte[] page = arena.getPage(address);
    int offset = PageArena.getOffset(address);
    ByteArrays.setInt(page, offset, valueLength);
    KeyEntries.writeHeader(page, offset + Integer.BYTES, partition, keyLength);
    ByteArrays.copyPadded(
        batch.getBytes(),
        batch.getKeyOffset(recordIndex),
        page,
        offset + Integer.BYTES + KeyEntries.KEY_OFFSET,
        keyLength + valueLength);
    return true;
  }

  /** Appends the record of an entry in the arena to a bucket that has staged nothing. */
  void addEntry(int bucketIndex, int entryAddress) {
    int address = PageArena.advanceAddress(entryAddress, -Integer.BYTES);
    addChunk(
        bucketIndex, address, measureRecord(arena.getPage(address), PageArena.getOffset(address)));
  }

  /** Numbers a bucket's records as further entries, and returns their length. */
  long selectBucket(int bucketIndex) {
    long byteCount = stagedLengths[bucketIndex];
    for (int chunk = firstChunks[bucketIndex]; chunk != NO_CHUNK; chunk = nextChunks[chunk]) {
      selectChunk(chunkAddresses[chunk], chunkLengths[chunk]);
      byteCount += chunkLengths[chunk];
    }
    if (stagedLengths[bucketIndex] > 0) {
      selectChunk(stagingAddresses[bucketIndex], stagedLengths[bucketIndex]);
    }
    return byteCount;
  }

  private void selectChunk(int address, int length) {
    byte[] page = arena.getPage(address);
    int start = PageArena.getOffset(address);
    prefetchedSum += ByteArrays.loadCacheLines(page, start, start + Math.min(length, stagingBytes));
    for (int offset = 0; offset < length; offset += measureRecord(page, start + offset)) {
      entries.selectEntry(PageArena.advanceAddress(address, offset + Integer.BYTES));
    }
  }

  /** Flushes the staging area. A long record is then a chunk of its own. */
  private int allocateInNewChunk(int bucketIndex, int length) {
    if (stagedLengths[bucketIndex] > 0 && !tryFlushStaging(bucketIndex)) {
      return PageArena.NO_ADDRESS;
    }
    if (length > stagingBytes / 2) {
      int address = arena.allocateBytes(length);
      if (address != PageArena.NO_ADDRESS) {
        addChunk(bucketIndex, address, length);
      }
      return address;
    }
    if (stagingAddresses[bucketIndex] == PageArena.NO_ADDRESS) {
      stagingAddresses[bucketIndex] =
          arena.allocateBytes(stagingBytes + ByteArrays.MAX_OVERRUN_BYTES);
    }
    if (stagingAddresses[bucketIndex] != PageArena.NO_ADDRESS) {
      stagedLengths[bucketIndex] = length;
    }
    return stagingAddresses[bucketIndex];
  }

  private boolean tryFlushStaging(int bucketIndex) {
    int length = stagedLengths[bucketIndex];
    int source = stagingAddresses[bucketIndex];
    int target = arena.allocateBytes(length);
    if (target == PageArena.NO_ADDRESS) {
      return false;
    }
    System.arraycopy(
        arena.getPage(source),
        PageArena.getOffset(source),
        arena.getPage(target),
        PageArena.getOffset(target),
        length);
    addChunk(bucketIndex, target, length);
    stagedLengths[bucketIndex] = 0;
    return true;
  }

  private void addChunk(int bucketIndex, int address, int length) {
    if (chunkCount == chunkAddresses.length) {
      int capacity = 2 * chunkCount + 64;
      chunkAddresses = Arrays.copyOf(chunkAddresses, capacity);
      chunkLengths = Arrays.copyOf(chunkLengths, capacity);
      nextChunks = Arrays.copyOf(nextChunks, capacity);
    }
    chunkAddresses[chunkCount] = address;
    chunkLengths[chunkCount] = length;
    nextChunks[chunkCount] = NO_CHUNK;
    if (firstChunks[bucketIndex] == NO_CHUNK) {
      firstChunks[bucketIndex] = chunkCount;
    } else {
      nextChunks[lastChunks[bucketIndex]] = chunkCount;
    }
    lastChunks[bucketIndex] = chunkCount++;
  }

  private static int measureRecord(byte[] page, int offset) {
    long lengths = ByteArrays.getLong(page, offset);
    return computeRecordBytes((int) (lengths >>> Integer.SIZE), (int) lengths);
  }

  private static int computeRecordBytes(int sortKeyLength, int valueLength) {
    return PageArena.alignLength(
        Integer.BYTES + KeyEntries.SORT_KEY_OFFSET + sortKeyLength + valueLength);
  }
}
