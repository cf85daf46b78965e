package dev.millrace.shuffle.sort;

import static dev.millrace.format.record.Loops.hoistNullCheck;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.WordBatch;
import java.util.Arrays;

/**
 * The keys of a chunk of records as columns of machine words, with their hashes. A key is padded
 * with zeros, and its last byte holds the length. A long key, which does not leave that byte free,
 * is truncated, so equal words prove equal keys only for the others. The keys of a {@link
 * WordBatch} keep their words, and have the top bit of that byte set.
 *
 * <p>Each loop handles one word of all keys. C2 compiles it to a third of the instructions that a
 * loop over whole keys needs, and no branch depends on a key's length.
 */
final class KeyWords {
  static final int MAX_KEY_COUNT = 256;

  /** A batch's padding lets a loop read this many words at any key. */
  static final int MAX_WORD_COUNT = WordBatch.MAX_WORD_COUNT;

  private static final int MAX_BYTES = MAX_WORD_COUNT * Long.BYTES;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  /** At {@code MAX_BYTES + n}, the mask of a word at which {@code n} bytes of a key remain. */
  private static final long[] MASKS = new long[2 * MAX_BYTES];

  private static final long[] WORD_TAGS = new long[MAX_KEY_COUNT];

  static {
    Arrays.fill(WORD_TAGS, Long.MIN_VALUE);
    Arrays.fill(MASKS, MAX_BYTES + Long.BYTES, MASKS.length, -1);
    for (int byteCount = 1; byteCount < Long.BYTES; byteCount++) {
      MASKS[MAX_BYTES + byteCount] = (1L << (Byte.SIZE * byteCount)) - 1;
    }
  }

  final long[][] columns = new long[MAX_WORD_COUNT][MAX_KEY_COUNT];
  final long[] hashes = new long[MAX_KEY_COUNT];

  /** A key's offset above the index in {@link #MASKS} of its first word. */
  private final long[] ranges = new long[MAX_KEY_COUNT];

  /** Returns the length from which a key of {@code wordCount} words is long. */
  static int getLongKeyBytes(int wordCount) {
    return wordCount * Long.BYTES;
  }

  /** Starts a chunk of {@code count} records from {@code start}; returns how many keys are long. */
  int measureKeys(RecordBatch batch, int start, int count, int wordCount) {
    int[] offsets = hoistNullCheck(batch.getOffsets());
    hoistNullCheck(ranges);
    hoistNullCheck(hashes);
    int maxLength = getLongKeyBytes(wordCount) - 1;
    int longKeyCount = 0;
    for (int index = 0; index < count; index++) {
      int offset = offsets[2 * (start + index)];
      int length = offsets[2 * (start + index) + 1] - offset;
      // No key has the tag 0, which marks an empty slot's row.
      long tag = length + 1L;
      if (length > maxLength) {
        length = maxLength;
        tag = Byte.MAX_VALUE;
        longKeyCount++;
      }
      ranges[index] = (long) offset << Integer.SIZE | (MAX_BYTES + length);
      hashes[index] = tag << LENGTH_SHIFT;
    }
    return longKeyCount;
  }

  /** Fills {@link #columns} and {@link #hashes} for the measured keys. */
  void loadWords(byte[] bytes, int count, int wordCount) {
    for (int word = 0; word < wordCount; word++) {
      loadColumn(bytes, ranges, count, columns[word], word * Long.BYTES);
    }
    finishWords(count, wordCount);
  }

  /** Fills {@link #columns} and {@link #hashes} for {@code count} records from {@code start}. */
  void copyWords(WordBatch batch, int start, int count, int wordCount) {
    for (int word = 0; word < wordCount; word++) {
      if (word < batch.wordCount) {
        System.arraycopy(
            batch.words, word * WordBatch.COLUMN_STRIDE + start, columns[word], 0, count);
      } else {
        Arrays.fill(columns[word], 0);
      }
    }
    System.arraycopy(WORD_TAGS, 0, hashes, 0, count);
    finishWords(count, wordCount);
  }

  private void finishWords(int count, int wordCount) {
    addTags(columns[wordCount - 1], hashes, count);
    for (int word = 0; word < wordCount; word++) {
      hashColumn(columns[word], hashes, count);
    }
  }

  private static void loadColumn(byte[] bytes, long[] ranges, int count, long[] column, int depth) {
    hoistNullCheck(bytes);
    hoistNullCheck(ranges);
    hoistNullCheck(column);
    for (int index = 0; index < count; index++) {
      long range = ranges[index];
      column[index] =
          ByteArrays.getLong(bytes, (int) (range >>> Integer.SIZE) + depth)
              & MASKS[((int) range - depth) & (2 * MAX_BYTES - 1)];
    }
  }

  private static void addTags(long[] column, long[] tags, int count) {
    hoistNullCheck(column);
    hoistNullCheck(tags);
    for (int index = 0; index < count; index++) {
      column[index] |= tags[index];
    }
  }

  /** C2 vectorizes this loop. */
  private static void hashColumn(long[] column, long[] hashes, int count) {
    hoistNullCheck(column);
    hoistNullCheck(hashes);
    for (int index = 0; index < count; index++) {
      // The high bytes of a product are the best, and a slot's index takes the low ones.
      hashes[index] = Long.reverseBytes((hashes[index] ^ column[index]) * 0x9E3779B97F4A7C15L);
    }
  }
}
