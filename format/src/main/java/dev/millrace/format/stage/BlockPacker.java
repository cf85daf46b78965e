package dev.millrace.format.stage;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.Loops;
import java.util.Arrays;

/**
 * Packs the short records of a block into the bits that vary among them. That removes in a few
 * instructions for each word what a compressor would find by searching.
 *
 * <p>Records of equal length form a group, because their fields usually have the same offsets. The
 * words at one offset of a group's records form a column. It is stored as the mask of its varying
 * bits, the value of the other bits, and each word's varying bits in whole bytes.
 */
final class BlockPacker {
  /** A record's length is stored in one byte. */
  private static final int MAX_RECORD_BYTES = 255;

  private static final int COLUMN_HEADER_BYTES = 2 * Long.BYTES;

  /** The group of length n ends at {@code recordStarts[groupEnds[n]]}. */
  private final int[] groupEnds = new int[MAX_RECORD_BYTES + 1];

  private int[] recordStarts = {};

  /**
   * Packs records, and returns the packed length, or -1 if that would exceed {@code maxLength}.
   * Both byte arrays are padded.
   *
   * @param offsets record i has its key at offsets[2i], its value at offsets[2i + 1], and ends at
   *     offsets[2i + 2]
   */
  int tryPackRecords(byte[] content, int[] offsets, int recordCount, byte[] packed, int maxLength) {
    if (2 * recordCount >= maxLength) {
      return -1;
    }
    int lengthBits = 0;
    int keyLengthBits = 0;
    for (int index = 0; index < recordCount; index++) {
      int length = offsets[2 * index + 2] - offsets[2 * index];
      int keyLength = offsets[2 * index + 1] - offsets[2 * index];
      packed[index] = (byte) length;
      packed[recordCount + 1 + index] = (byte) keyLength;
      keyLengthBits |= keyLength;
      lengthBits |= length;
    }
    if (lengthBits > MAX_RECORD_BYTES) {
      return -1;
    }
    packed[recordCount] = (byte) Math.min(1, keyLengthBits);
    groupRecords(packed, offsets, recordCount);
    int position = getColumnStart(packed, recordCount);
    for (int length = 1; length <= MAX_RECORD_BYTES; length++) {
      int start = groupEnds[length - 1];
      int end = groupEnds[length];
      for (int offset = 0; offset < length && start < end; offset += Long.BYTES) {
        long mask = findVaryingBits(content, start, end, offset) & getWordMask(length - offset);
        if (position + COLUMN_HEADER_BYTES + (end - start) * countBytes(mask) > maxLength) {
          return -1;
        }
        long firstWord = ByteArrays.getLong(content, recordStarts[start] + offset);
        ByteArrays.setLong(packed, position, mask);
        ByteArrays.setLong(
            packed, position + Long.BYTES, firstWord & ~mask & getWordMask(length - offset));
        position = packColumn(content, start, end, offset, packed, position);
      }
    }
    return position;
  }

  /** Inverts {@link #tryPackRecords}. {@code offsets[0]} is 0. */
  void unpackRecords(byte[] packed, int recordCount, byte[] content, int[] offsets) {
    int keyLengthMask = packed[recordCount] == 0 ? 0 : 0xFF;
    int keyLengthStart = packed[recordCount] == 0 ? 0 : recordCount + 1;
    for (int index = 0, offset = 0; index < recordCount; index++) {
      offsets[2 * index + 1] = offset + (packed[keyLengthStart + index] & keyLengthMask);
      offset += Byte.toUnsignedInt(packed[index]);
      offsets[2 * index + 2] = offset;
    }
    groupRecords(packed, offsets, recordCount);
    int position = getColumnStart(packed, recordCount);
    for (int length = 1; length <= MAX_RECORD_BYTES; length++) {
      int start = groupEnds[length - 1];
      int end = groupEnds[length];
      for (int offset = 0; offset < length && start < end; offset += Long.BYTES) {
        long keptMask = ~getWordMask(length - offset);
        position = unpackColumn(packed, position, content, start, end, offset, keptMask);
      }
    }
  }

  /** A counting sort of the records' offsets by {@code lengths}. */
  private void groupRecords(byte[] lengths, int[] offsets, int recordCount) {
    if (recordStarts.length < recordCount) {
      recordStarts = new int[recordCount + recordCount / 8];
    }
    int[] starts = Loops.hoistNullCheck(recordStarts);
    int[] ends = Loops.hoistNullCheck(groupEnds);
    Arrays.fill(ends, 0);
    for (int index = 0; index < recordCount; index++) {
      ends[Byte.toUnsignedInt(lengths[index])]++;
    }
    for (int length = 0, start = 0; length <= MAX_RECORD_BYTES; length++) {
      int count = ends[length];
      ends[length] = start;
      start += count;
    }
    for (int index = 0; index < recordCount; index++) {
      starts[ends[Byte.toUnsignedInt(lengths[index])]++] = offsets[2 * index];
    }
  }

  private long findVaryingBits(byte[] content, int start, int end, int offset) {
    int[] starts = recordStarts;
    long firstWord = ByteArrays.getLong(content, starts[start] + offset);
    long varyingBits = 0;
    for (int index = start; index < end; index++) {
      varyingBits |= ByteArrays.getLong(content, starts[index] + offset) ^ firstWord;
    }
    return varyingBits;
  }

  /** Completes the column whose header is at {@code position}, and returns its end. */
  private int packColumn(
      byte[] content, int start, int end, int offset, byte[] packed, int position) {
    int[] starts = Loops.hoistNullCheck(recordStarts);
    Loops.hoistNullCheck(content);
    long mask = ByteArrays.getLong(packed, position);
    int byteCount = countBytes(mask);
    position += COLUMN_HEADER_BYTES;
    for (int index = mask == 0 ? end : start; index < end; index++, position += byteCount) {
      long word = ByteArrays.getLong(content, starts[index] + offset);
      ByteArrays.setLong(packed, position, Long.compress(word, mask));
    }
    return position;
  }

  /** {@code keptMask} selects the bytes of a word that belong to later records. */
  private int unpackColumn(
      byte[] packed, int position, byte[] content, int start, int end, int offset, long keptMask) {
    int[] starts = Loops.hoistNullCheck(recordStarts);
    Loops.hoistNullCheck(content);
    long mask = ByteArrays.getLong(packed, position);
    long fixedBits = ByteArrays.getLong(packed, position + Long.BYTES);
    int byteCount = countBytes(mask);
    position += COLUMN_HEADER_BYTES;
    for (int index = start; index < end; index++, position += byteCount) {
      int target = starts[index] + offset;
      long word = Long.expand(ByteArrays.getLong(packed, position), mask) | fixedBits;
      ByteArrays.setLong(content, target, word | (ByteArrays.getLong(content, target) & keptMask));
    }
    return position;
  }

  /** The records' lengths are followed by a flag, and if that is 1 by their keys' lengths. */
  private static int getColumnStart(byte[] packed, int recordCount) {
    return recordCount + 1 + packed[recordCount] * recordCount;
  }

  private static long getWordMask(int remainingBytes) {
    return -1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - remainingBytes));
  }

  private static int countBytes(long mask) {
    return Math.ceilDiv(Long.bitCount(mask), Byte.SIZE);
  }
}
