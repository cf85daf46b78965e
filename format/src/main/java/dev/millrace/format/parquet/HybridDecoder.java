package dev.millrace.format.parquet;

import static dev.millrace.format.record.Loops.hoistNullCheck;

import dev.millrace.api.internal.Bytes;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The hybrid of run-length encoding and bit packing: levels, dictionary indexes and booleans. */
final class HybridDecoder extends ValueDecoder {
  /** The dictionary of levels and booleans, which are their own indexes. */
  private static final long[] SMALL_NUMBERS = LongStream.range(0, 1 << 10).toArray();

  private final PageCursor page;
  private final int bitWidth;
  private final long[] dictionary;
  private long remainingInRun;
  private boolean isPacked;
  private int repeatedIndex;
  private long bitPosition;

  HybridDecoder(PageCursor page, int bitWidth) {
    this(page, bitWidth, SMALL_NUMBERS);
  }

  private HybridDecoder(PageCursor page, int bitWidth, long[] dictionary) {
    InvalidParquetException.check(
        bitWidth >= 0 && bitWidth <= Integer.SIZE, "a page has an invalid bit width");
    this.page = page;
    this.bitWidth = bitWidth;
    this.dictionary = dictionary;
  }

  /** Returns the decoder of the encodings PLAIN_DICTIONARY and RLE_DICTIONARY. */
  static HybridDecoder forDictionary(PageCursor page, long[] dictionary, byte[] dictionaryBytes) {
    // A page of only nulls may lack the bit width.
    int bitWidth = page.getRemainingBytes() == 0 ? 0 : page.readInt(1);
    var decoder = new HybridDecoder(page, bitWidth, dictionary);
    decoder.bytes = dictionaryBytes;
    return decoder;
  }

  /** Skips {@code count} values if the current run repeats {@code value} that often. */
  boolean trySkipRepeated(int value, int count) {
    if (remainingInRun == 0) {
      startRun();
    }
    if (isPacked || repeatedIndex != value || remainingInRun < count) {
      return false;
    }
    remainingInRun -= count;
    return true;
  }

  @Override
  void decodeValues(long[] values, int start, int count) {
    for (int end = start + count; start < end; ) {
      if (remainingInRun == 0) {
        startRun();
      }
      int length = (int) Math.min(end - start, remainingInRun);
      try {
        if (!isPacked) {
          Arrays.fill(values, start, start + length, dictionary[repeatedIndex]);
        } else {
          unpackValues(values, start, start + length);
        }
      } catch (ArrayIndexOutOfBoundsException _) {
        throw new InvalidParquetException(
            "a page has an invalid level, or refers to a value outside its dictionary");
      }
      start += length;
      remainingInRun -= length;
    }
  }

  private void unpackValues(long[] values, int start, int end) {
    byte[] source = hoistNullCheck(page.bytes);
    long[] entries = hoistNullCheck(dictionary);
    hoistNullCheck(values);
    int width = bitWidth;
    int mask = (int) ((1L << width) - 1);
    long bit = bitPosition;
    int index = start;
    // A word has at least 57 bits after any bit of its first byte.
    if (width <= 19) {
      for (; index < end - 2; index += 3, bit += 3L * width) {
        long word = Bytes.readWord(source, (int) (bit >>> 3)) >>> (bit & 7);
        values[index] = entries[(int) word & mask];
        values[index + 1] = entries[(int) (word >>>= width) & mask];
        values[index + 2] = entries[(int) (word >>> width) & mask];
      }
    }
    for (; index < end; index++, bit += width) {
      values[index] =
          entries[(int) (Bytes.readWord(source, (int) (bit >>> 3)) >>> (bit & 7)) & mask];
    }
    bitPosition = bit;
  }

  private void startRun() {
    long header = page.readVarint();
    long length = Math.min(header >>> 1, Integer.MAX_VALUE);
    isPacked = (header & 1) != 0;
    if (isPacked) {
      // Some writers omit the padding of the last group of eight values.
      long byteCount = Math.min(length * bitWidth, page.getRemainingBytes());
      bitPosition = (long) page.takeBytes(byteCount) * Byte.SIZE;
      remainingInRun = bitWidth == 0 ? length * Byte.SIZE : byteCount * Byte.SIZE / bitWidth;
    } else {
      repeatedIndex = page.readInt(Math.ceilDiv(bitWidth, Byte.SIZE));
      remainingInRun = length;
    }
  }
}
