package dev.millrace.shuffle.sort;

import static dev.millrace.format.record.ByteArrays.CACHE_LINE_BYTES;

import dev.millrace.shuffle.memory.TaskMemory;
import java.util.Arrays;
import java.util.List;

/**
 * Allocates byte ranges from pages and names them by ascending non-negative ints. A range never
 * crosses a page boundary; a large one gets an array of its own.
 */
final class PageArena {
  static final int NO_ADDRESS = -1;

  private static final int ALIGNMENT_BITS = 2;
  private static final int OFFSET_BITS =
      Integer.numberOfTrailingZeros(TaskMemory.MAX_PAGE_BYTES) - ALIGNMENT_BITS;
  private static final int MAX_PAGE_COUNT = (1 << (Integer.SIZE - 1 - OFFSET_BITS)) - 1;

  /** The hardware prefetcher takes over in longer ranges. */
  private static final int MAX_PREFETCH_BYTES = 16 * CACHE_LINE_BYTES;

  /** Word-wide and vector loads reach past the end of a range. */
  private static final int OVERREAD_BYTES = 12;

  private final TaskMemory memory;
  private final int pageBytes;
  private byte[][] pages = new byte[16][];
  private boolean[] isPooled = new boolean[16];
  private int pageCount;
  private int nextAddress;
  private int remainingBytes;
  private long allocatedBytes;
  private int allocationCount;

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private int prefetchedSum;

  PageArena(TaskMemory memory) {
    this.memory = memory;
    this.pageBytes = memory.getPageBytes();
  }

  static int getOffset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) << ALIGNMENT_BITS;
  }

  static int alignLength(int length) {
    return (length + (1 << ALIGNMENT_BITS) - 1) & -(1 << ALIGNMENT_BITS);
  }

  /** Returns the address that is {@code alignedLength} bytes after {@code address}. */
  static int advanceAddress(int address, int alignedLength) {
    return address + (alignedLength >>> ALIGNMENT_BITS);
  }

  byte[] getPage(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  /**
   * Returns the address of {@code length > 0} bytes, or {@link #NO_ADDRESS} if memory is exhausted.
   * The first allocation always succeeds, so that any record can be processed.
   */
  int allocateBytes(int length) {
    int alignedLength = alignLength(length);
    allocatedBytes += length;
    allocationCount++;
    if (alignedLength > remainingBytes) {
      return allocateInNewPage(alignedLength);
    }
    int address = nextAddress;
    nextAddress = advanceAddress(address, alignedLength);
    remainingBytes -= alignedLength;
    return address;
  }

  /** Returns the mean length of the ranges, of which there must be at least one. */
  long getMeanLength() {
    return allocatedBytes / allocationCount;
  }

  /**
   * Loads the ranges at {@code addresses[start, end)} into the cache, with the int before each. It
   * assumes an average length and ignores sign bits. Java has no prefetch instruction, but the
   * processor overlaps the misses of independent loads, which makes each more than ten times
   * cheaper than one that the next instruction waits for.
   */
  void prefetchRanges(int[] addresses, int start, int end) {
    int lastOffset = (int) Math.min(MAX_PREFETCH_BYTES, getMeanLength() + OVERREAD_BYTES) - 1;
    for (int distance = 0; distance < lastOffset; distance += 2 * CACHE_LINE_BYTES) {
      loadBytes(
          addresses,
          start,
          end,
          distance,
          Math.min(lastOffset, distance + CACHE_LINE_BYTES),
          Math.min(lastOffset, distance + 2 * CACHE_LINE_BYTES));
    }
  }

  private void loadBytes(int[] addresses, int start, int end, int first, int second, int third) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      byte[] page = getPage(addresses[index] & Integer.MAX_VALUE);
      int offset = Math.max(0, getOffset(addresses[index]) - Integer.BYTES);
      int lastIndex = page.length - 1;
      sum += page[Math.min(offset + first, lastIndex)];
      sum += page[Math.min(offset + second, lastIndex)];
      sum += page[Math.min(offset + third, lastIndex)];
    }
    prefetchedSum += sum;
  }

  /** Invalidates all addresses. */
  void releasePages() {
    // In reverse, so that the pool hands the pages out in the same order again.
    for (int index = pageCount - 1; index >= 0; index--) {
      if (isPooled[index]) {
        memory.releasePage(pages[index]);
      } else {
        memory.releaseBytes(pages[index].length - TaskMemory.PADDING_BYTES);
      }
    }
    pages = new byte[pages.length][];
    pageCount = 0;
    remainingBytes = 0;
    allocatedBytes = 0;
    allocationCount = 0;
  }

  private int allocateInNewPage(int length) {
    if (pageCount == MAX_PAGE_COUNT) {
      return NO_ADDRESS;
    }
    List<byte[]> acquired = length <= pageBytes ? memory.tryAcquirePages(length) : List.of();
    if (!acquired.isEmpty()) {
      int address = addPage(acquired.getFirst(), true);
      nextAddress = address + (length >>> ALIGNMENT_BITS);
      remainingBytes = pageBytes - length;
      return address;
    }
    if (pageCount == 0) {
      memory.reserveBytes(length);
    } else if (length <= pageBytes || !memory.tryReserveBytes(length)) {
      return NO_ADDRESS;
    }
    remainingBytes = 0;
    try {
      return addPage(new byte[length + TaskMemory.PADDING_BYTES], false);
    } catch (OutOfMemoryError e) {
      memory.releaseBytes(length);
      throw e;
    }
  }

  private int addPage(byte[] page, boolean pooled) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
      isPooled = Arrays.copyOf(isPooled, 2 * pageCount);
    }
    pages[pageCount] = page;
    isPooled[pageCount] = pooled;
    return pageCount++ << OFFSET_BITS;
  }
}
