package dev.millrace.format.stage;

import dev.millrace.format.record.ByteArrays;

/**
 * Encodes records as the bytes that differ from those of the record before. Where columns line up,
 * that removes in a few instructions for each word what a compressor would find by searching.
 *
 * <p>A record is a word with its key and value lengths, and then its bytes as words, padded with
 * zeros. A word is stored as a byte with one bit for each of its bytes that changed, and those.
 */
final class DeltaCodec {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  /** A power of two. A word's predecessor is the latest with the same index, modulo this. */
  private static final int HISTORY_WORD_COUNT = 64;

  private final long[] previousWords = new long[HISTORY_WORD_COUNT];

  // Record i has its key at offsets[2i], its value at offsets[2i + 1] and ends at offsets[2i + 2].
  private final byte[] content;
  private final int[] offsets;

  private final byte[] encoded;

  /** Creates a codec for one block. Both byte arrays are padded. */
  DeltaCodec(byte[] content, int[] offsets, byte[] encoded) {
    this.content = content;
    this.offsets = offsets;
    this.encoded = encoded;
  }

  /** Encodes a record at {@code position}, and returns the position after it. */
  int encodeRecord(int recordIndex, int position) {
    int offset = offsets[2 * recordIndex];
    int valueOffset = offsets[2 * recordIndex + 1];
    int end = offsets[2 * recordIndex + 2];
    position = encodeWord((valueOffset - offset) | (long) (end - valueOffset) << 32, 0, position);
    int wordIndex = 1;
    for (; end - offset > Long.BYTES; offset += Long.BYTES) {
      position = encodeWord(ByteArrays.getLong(content, offset), wordIndex++, position);
    }
    return offset == end
        ? position
        : encodeWord(
            ByteArrays.getMaskedWord(content, offset, end - offset, 0), wordIndex, position);
  }

  /** Appends the record at {@code position} to the content, and returns the position after it. */
  int decodeRecord(int recordIndex, int position) {
    position = decodeWord(0, position);
    int offset = offsets[2 * recordIndex];
    int valueOffset = offset + (int) previousWords[0];
    int end = valueOffset + (int) (previousWords[0] >>> 32);
    offsets[2 * recordIndex + 1] = valueOffset;
    offsets[2 * recordIndex + 2] = end;
    for (int wordIndex = 1; offset < end; offset += Long.BYTES, wordIndex++) {
      position = decodeWord(wordIndex, position);
      ByteArrays.setLong(content, offset, previousWords[wordIndex & (HISTORY_WORD_COUNT - 1)]);
    }
    return position;
  }

  private int encodeWord(long word, int wordIndex, int position) {
    int historyIndex = wordIndex & (HISTORY_WORD_COUNT - 1);
    long difference = word ^ previousWords[historyIndex];
    previousWords[historyIndex] = word;
    long changedBits = (((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
    encoded[position] = (byte) Long.compress(changedBits, HIGH_BITS);
    ByteArrays.setLong(encoded, position + 1, Long.compress(word, (changedBits >>> 7) * 0xFF));
    return position + 1 + Long.bitCount(changedBits);
  }

  private int decodeWord(int wordIndex, int position) {
    int historyIndex = wordIndex & (HISTORY_WORD_COUNT - 1);
    int changedFlags = Byte.toUnsignedInt(encoded[position]);
    long changedMask = Long.expand(changedFlags, LOW_BITS) * 0xFF;
    previousWords[historyIndex] =
        (previousWords[historyIndex] & ~changedMask)
            | Long.expand(ByteArrays.getLong(encoded, position + 1), changedMask);
    return position + 1 + Integer.bitCount(changedFlags);
  }
}
