package dev.millrace.engine.format.text;

import dev.millrace.api.internal.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Compares a block with a byte, giving one mask bit for each input byte.
 *
 * <p>The loops run over a copy of the block in a long[], with one index for input and output. In
 * that form C2 vectorizes them, and unlike the Vector API they are also fast before C2 has compiled
 * them (journal/line-scanning.md).
 */
final class ByteMatcher {
  /** Multiplying by this gathers the high bits of a word's eight bytes in its top byte. */
  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;

  private long[] words = {};
  private byte[] wordMasks = {};

  /** Loads the block of {@code groupCount} groups of 64 bytes at {@code start}. */
  void loadBlock(byte[] bytes, int start, int groupCount) {
    int wordCount = groupCount * Long.BYTES;
    if (wordCount > words.length) {
      words = new long[wordCount];
      wordMasks = new byte[wordCount];
    }
    copyWords(bytes, start, words, wordCount);
  }

  /**
   * Sets bit b of {@code masks[g]} if the block's byte {@code 64 * g + b} equals {@code target}.
   */
  void matchBytes(char target, long[] masks, int groupCount) {
    matchWords(words, groupCount * Long.BYTES, Bytes.LOW_BITS * target, wordMasks);
    copyWords(wordMasks, 0, masks, groupCount);
  }

  /** Like {@link #matchBytes}, for quotes, backslashes and control characters. */
  void matchJsonSpecials(long[] masks, int groupCount) {
    matchJsonWords(words, groupCount * Long.BYTES, wordMasks);
    copyWords(wordMasks, 0, masks, groupCount);
  }

  /** Like {@link #matchBytes}, for line feeds; returns whether the whole block is ASCII. */
  boolean matchLineFeeds(long[] masks, int groupCount) {
    long highBits = matchLineFeedWords(words, groupCount * Long.BYTES, wordMasks);
    copyWords(wordMasks, 0, masks, groupCount);
    return highBits == 0;
  }

  /** Returns whether the loaded groups hold {@code target}. */
  boolean containsByte(char target, int groupCount) {
    return matchAnyWords(words, groupCount * Long.BYTES, (byte) target) != 0;
  }

  private static long matchAnyWords(long[] words, int wordCount, byte target) {
    long matches = 0;
    for (int index = 0; index < wordCount; index++) {
      matches |= Bytes.matchByte(words[index], target);
    }
    return matches;
  }

  /** The mask is applied inside the loop because C2 does not vectorize a bare reduction. */
  private static long matchLineFeedWords(long[] words, int wordCount, byte[] wordMasks) {
    long highBits = 0;
    for (int index = 0; index < wordCount; index++) {
      highBits |= words[index] & Bytes.HIGH_BITS;
      wordMasks[index] = matchWord(words[index], Bytes.LOW_BITS * '\n');
    }
    return highBits;
  }

  private static byte matchWord(long word, long pattern) {
    return (byte) ((Bytes.matchAllZeros(word ^ pattern) * GATHER_HIGH_BITS) >>> 56);
  }

  private static void matchWords(long[] words, int wordCount, long pattern, byte[] wordMasks) {
    for (int index = 0; index < wordCount; index++) {
      wordMasks[index] = matchWord(words[index], pattern);
    }
  }

  private static void matchJsonWords(long[] words, int wordCount, byte[] wordMasks) {
    for (int index = 0; index < wordCount; index++) {
      long lowBits = words[index] & ~Bytes.HIGH_BITS;
      // Flipping bit 1 moves the quote to 0x20, directly above the control characters.
      long aboveQuote = (lowBits ^ (Bytes.LOW_BITS * 2)) + Bytes.LOW_BITS * (0x7F - 0x20);
      long notBackslash = (lowBits ^ (Bytes.LOW_BITS * '\\')) + ~Bytes.HIGH_BITS;
      long ordinary = (aboveQuote & notBackslash) | words[index];
      wordMasks[index] = (byte) (((~ordinary & Bytes.HIGH_BITS) * GATHER_HIGH_BITS) >>> 56);
    }
  }

  private static void copyWords(byte[] source, int start, long[] target, int wordCount) {
    ByteBuffer.wrap(source, start, wordCount * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(target, 0, wordCount);
  }
}
