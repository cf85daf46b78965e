package dev.millrace.format.parquet;

import static dev.millrace.format.record.Loops.hoistNullCheck;

import dev.millrace.api.internal.ByteRange;

/** The encodings PLAIN_DICTIONARY and RLE_DICTIONARY. */
final class DictionaryDecoder extends ValueDecoder {
  /** The bytes of this many entries stay in the processor's caches without prefetching. */
  static final int MAX_CACHED_ENTRY_COUNT = 4096;

  private final HybridDecoder indexes;
  private final long[] entries;
  private final int entryCount;
  private final long step;
  private final boolean prefetchesBytes;

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private int prefetchedSum;

  DictionaryDecoder(
      PageCursor page,
      long[] entries,
      int entryCount,
      long step,
      byte[] entryBytes,
      boolean isBinary) {
    // A page of only nulls may lack the bit width.
    this.indexes = new HybridDecoder(page, page.getRemainingBytes() == 0 ? 0 : page.readInt(1));
    this.entries = entries;
    this.entryCount = entryCount;
    this.step = step;
    bytes = entryBytes;
    prefetchesBytes = isBinary && entryCount > MAX_CACHED_ENTRY_COUNT;
  }

  /**
   * Returns the constant difference between the entries of a large dictionary, or 0. The ranges of
   * equally long texts have one, and computing a range costs less than a cache miss.
   */
  static long findStep(long[] entries, int entryCount) {
    long step = entryCount > MAX_CACHED_ENTRY_COUNT ? entries[1] - entries[0] : 0;
    for (int index = 2; step != 0 && index < entryCount; index++) {
      if (entries[index] - entries[index - 1] != step) {
        return 0;
      }
    }
    return step;
  }

  @Override
  void decodeValues(long[] values, int start, int count) {
    indexes.decodeValues(values, start, count);
    if (step == 0) {
      loadEntries(values, start, start + count);
    } else {
      computeEntries(values, start, start + count);
    }
    if (prefetchesBytes) {
      prefetchBytes(values, start, start + count);
    }
  }

  private void loadEntries(long[] values, int start, int end) {
    hoistNullCheck(values);
    long[] dictionary = hoistNullCheck(entries);
    for (int index = start; index < end; index++) {
      values[index] = dictionary[checkIndex(values[index])];
    }
  }

  private void computeEntries(long[] values, int start, int end) {
    hoistNullCheck(values);
    long first = entries[0];
    for (int index = start; index < end; index++) {
      values[index] = first + step * checkIndex(values[index]);
    }
  }

  private int checkIndex(long entryIndex) {
    if (entryIndex >= entryCount) {
      throw new InvalidParquetException("a page refers to a value outside its dictionary");
    }
    return (int) entryIndex;
  }

  /** The misses of this short loop overlap, whereas the job's loop would wait for each. */
  private void prefetchBytes(long[] ranges, int start, int end) {
    byte[] page = hoistNullCheck(bytes);
    hoistNullCheck(ranges);

    int sum = 0;
    for (int index = start; index < end; index++) {
      sum += page[ByteRange.getStart(ranges[index])] + page[ByteRange.getEnd(ranges[index])];
    }
    prefetchedSum = sum;
  }
}
