package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.Loops;

/**
 * Computes normalized prefixes for a range of keys: the bits that vary within the range, from a
 * window of each key. Common prefixes, separators and the high bits of digits thus take no space.
 *
 * <p>A window is four words, padded with zeros, and then the number of bytes that remain in the
 * key, up to one more than the window holds. Windows compare as the keys do.
 */
final class PrefixExtractor {
  static final int WINDOW_BYTES = ByteArrays.MAX_MASKED_BYTES;

  private static final int LENGTH_FIELD = 4;

  private static final int SAMPLE_COUNT = 1024;

  private final KeyEntries entries;

  /** For each field of the window, its varying bits. */
  private final long[] masks = new long[LENGTH_FIELD + 1];

  /** For each field, the bits that must not vary, or the prefixes would misorder the keys. */
  private final long[] fixedMasks = new long[LENGTH_FIELD + 1];

  /** The fields of the range's first key. */
  private final long[] firstFields = new long[LENGTH_FIELD + 1];

  PrefixExtractor(KeyEntries entries) {
    this.entries = entries;
  }

  /**
   * Finds the bits that vary in the windows at offset {@code depth}, stores as many as fit above
   * each element's index, and returns their number. A count that does not fit may be too low.
   *
   * @param elements hold entry indexes in their low {@code indexBits}
   */
  int storePrefixes(long[] elements, int start, int end, int indexBits, int depth) {
    // A sample usually has all of the bits, which saves a pass over the keys.
    for (int step = Math.max(1, (end - start) / SAMPLE_COUNT); ; step = 1) {
      int varyingBits = findVaryingBits(elements, start, end, step, indexBits, depth);
      if (varyingBits == 0 && step == 1) {
        return 0;
      }
      truncateMasks(Long.SIZE - 1 - indexBits);
      long unexpectedBits = 0;
      for (int position = start; position < end && unexpectedBits == 0; position += SAMPLE_COUNT) {
        int blockEnd = Math.min(end, position + SAMPLE_COUNT);
        unexpectedBits = compressWindows(elements, position, blockEnd, indexBits, depth);
      }
      if (unexpectedBits == 0) {
        return varyingBits;
      }
    }
  }

  private int findVaryingBits(
      long[] elements, int start, int end, int step, int indexBits, int depth) {
    int indexMask = (1 << indexBits) - 1;
    int firstAddress = entries.getAddress((int) elements[start] & indexMask);
    byte[] firstPage = entries.arena.getPage(firstAddress);
    int firstLength = getLengthField(firstPage, firstAddress, depth);
    long first0 = getWord(firstPage, firstAddress, depth, firstLength, 0);
    long first1 = getWord(firstPage, firstAddress, depth, firstLength, 1);
    long first2 = getWord(firstPage, firstAddress, depth, firstLength, 2);
    long first3 = getWord(firstPage, firstAddress, depth, firstLength, 3);
    long varying0 = 0;
    long varying1 = 0;
    long varying2 = 0;
    long varying3 = 0;
    int varyingLength = 0;
    for (int position = end - 1; position > start; position -= step) {
      int address = entries.getAddress((int) elements[position] & indexMask);
      byte[] page = entries.arena.getPage(address);
      int length = getLengthField(page, address, depth);
      varying0 |= first0 ^ getWord(page, address, depth, length, 0);
      varying1 |= first1 ^ getWord(page, address, depth, length, 1);
      varying2 |= first2 ^ getWord(page, address, depth, length, 2);
      varying3 |= first3 ^ getWord(page, address, depth, length, 3);
      varyingLength |= firstLength ^ length;
    }
    firstFields[0] = Long.reverseBytes(first0);
    firstFields[1] = Long.reverseBytes(first1);
    firstFields[2] = Long.reverseBytes(first2);
    firstFields[3] = Long.reverseBytes(first3);
    firstFields[LENGTH_FIELD] = firstLength;
    masks[0] = Long.reverseBytes(varying0);
    masks[1] = Long.reverseBytes(varying1);
    masks[2] = Long.reverseBytes(varying2);
    masks[3] = Long.reverseBytes(varying3);
    masks[LENGTH_FIELD] = varyingLength;
    int bitCount = 0;
    for (long mask : masks) {
      bitCount += Long.bitCount(mask);
    }
    return bitCount;
  }

  /** Stores prefixes, and returns nonzero if a bit of {@link #fixedMasks} varies. */
  private long compressWindows(long[] elements, int start, int end, int indexBits, int depth) {
    Loops.hoistNullCheck(elements);
    int indexMask = (1 << indexBits) - 1;
    boolean needsSecondHalf = (masks[2] | fixedMasks[2]) != 0;
    long unexpectedBits = 0;
    for (int position = start; position < end; position++) {
      int entryIndex = (int) elements[position] & indexMask;
      int address = entries.getAddress(entryIndex);
      byte[] page = entries.arena.getPage(address);
      int length = getLengthField(page, address, depth);
      long word0 = Long.reverseBytes(getWord(page, address, depth, length, 0));
      long word1 = Long.reverseBytes(getWord(page, address, depth, length, 1));
      long prefix = appendBits(Long.compress(word0, masks[0]), word1, masks[1]);
      unexpectedBits |= findUnexpectedBits(word0, 0) | findUnexpectedBits(word1, 1);
      if (needsSecondHalf) {
        long word2 = Long.reverseBytes(getWord(page, address, depth, length, 2));
        long word3 = Long.reverseBytes(getWord(page, address, depth, length, 3));
        prefix = appendBits(appendBits(prefix, word2, masks[2]), word3, masks[3]);
        prefix = appendBits(prefix, length, masks[LENGTH_FIELD]);
        unexpectedBits |=
            findUnexpectedBits(word2, 2)
                | findUnexpectedBits(word3, 3)
                | findUnexpectedBits(length, LENGTH_FIELD);
      }
      elements[position] = (prefix << indexBits) | entryIndex;
    }
    return unexpectedBits;
  }

  private long findUnexpectedBits(long value, int field) {
    return (value ^ firstFields[field]) & fixedMasks[field];
  }

  /**
   * Keeps the first {@code prefixBits} varying bits. Those from the first one dropped on are free.
   */
  private void truncateMasks(int prefixBits) {
    int remainingBits = prefixBits;
    for (int field = 0; field < masks.length; field++) {
      int excessBits = Long.bitCount(masks[field]) - remainingBits;
      long freeMask = remainingBits < 0 ? -1 : 0;
      if (remainingBits >= 0 && excessBits > 0) {
        long firstDroppedBit = Long.expand(1L << (excessBits - 1), masks[field]);
        freeMask = firstDroppedBit | (firstDroppedBit - 1);
      }
      remainingBits = -excessBits;
      fixedMasks[field] = ~(masks[field] | freeMask);
      masks[field] &= ~freeMask;
    }
  }

  private static int getLengthField(byte[] page, int address, int depth) {
    int sortKeyLength = KeyEntries.getSortKeyLength(page, PageArena.getOffset(address));
    return Math.min(sortKeyLength - depth, WINDOW_BYTES + 1);
  }

  private static long getWord(byte[] page, int address, int depth, int length, int wordIndex) {
    int offset = PageArena.getOffset(address) + KeyEntries.SORT_KEY_OFFSET + depth;
    return ByteArrays.getMaskedWord(page, offset, Math.min(length, WINDOW_BYTES), wordIndex);
  }

  private static long appendBits(long prefix, long value, long mask) {
    return (prefix << Long.bitCount(mask)) | Long.compress(value, mask);
  }
}
