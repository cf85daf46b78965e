package dev.millrace.engine.line;

import dev.millrace.api.internal.Bytes;

/** Compares input in groups of 64 bytes, giving one mask bit for each byte. */
final class ByteMatcher {
  private ByteMatcher() {}

  /** Sets bit b of {@code masks[g]} if {@code bytes[start + 64 * g + b] == target}. */
  static void matchBytes(byte[] bytes, int start, int groupCount, char target, long[] masks) {
    long pattern = Bytes.LOW_BITS * target;
    for (int group = 0; group < groupCount; group++) {
      long mask = 0;
      for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
        long difference = Bytes.readWord(bytes, start + group * Long.SIZE + offset) ^ pattern;
        long matches =
            ~(((difference & ~Bytes.HIGH_BITS) + ~Bytes.HIGH_BITS) | difference) & Bytes.HIGH_BITS;
        // The multiplication gathers the eight high bits in the top byte.
        mask |= ((matches * 0x0002040810204081L) >>> 56) << offset;
      }
      masks[group] = mask;
    }
  }

  static boolean isAscii(byte[] bytes, int start, int groupCount) {
    long union = 0;
    for (int index = 0; index < groupCount * Long.BYTES; index++) {
      union |= Bytes.readWord(bytes, start + index * Long.BYTES);
    }
    return (union & Bytes.HIGH_BITS) == 0;
  }
}
