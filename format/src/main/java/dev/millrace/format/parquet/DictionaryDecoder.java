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
  private final boolean prefetchesBytes;

  @SuppressWarnings("unused") // Written so that the JIT compiler keeps the prefetching loads.
  private int prefetchedSum;

  DictionaryDecoder(
      PageCursor page, long[] entries, int entryCount, byte[] entryBytes, boolean isBinary) {
    // A page of only nulls may lack the bit width.
    this.indexes = new HybridDecoder(page, page.getRemainingBytes() == 0 ? 0 : page.readInt(1));
    this.entries = entries;
    this.entryCount = entryCount;
    bytes = entryBytes;
    prefetchesBytes = isBinary && entryCount > MAX_CACHED_ENTRY_COUNT;
  }

  @Override
  void decodeValues(long[] values, int start, int count) {
    indexes.decodeValues(values, start, count);
    hoistNullCheck(values);
    long[] dictionary = hoistNullCheck(entries);
    for (int index = start; index < start + count; index++) {
      long entryIndex = values[index];
      if (entryIndex >= entryCount) {
        throw new InvalidParquetException("a page refers to a value outside its dictionary");
      }
      values[index] = dictionary[(int) entryIndex];
    }
    if (prefetchesBytes) {
      prefetchBytes(values, start, start + count);
    }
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
