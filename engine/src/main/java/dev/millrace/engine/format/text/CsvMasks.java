package dev.millrace.engine.format.text;

/** Applies CSV quoting to the match masks of a block, 64 bytes at a time. */
final class CsvMasks {
  /** What the quotes of a block look like. */
  enum Quoting {
    /** Every quote opens or closes a field. */
    SIMPLE,
    /** Some quoted fields contain doubled quotes. */
    ESCAPED,
    /** Some line needs the scalar parser, to be accepted or refused. */
    IRREGULAR
  }

  private CsvMasks() {}

  /** Clears the bits of {@code delimiters} that lie inside quotes, and classifies the block. */
  static Quoting removeQuotedDelimiters(
      long[] delimiters, long[] quotes, long[] lineFeeds, long[] carriageReturns, int groupCount) {
    long errors = 0;
    long escapes = 0;
    long inside = 0;
    long closing = 0;
    long closingReturns = 0;
    long separators = Long.MIN_VALUE; // The block starts at a line start.
    for (int group = 0; group < groupCount; group++) {
      inside = computePrefixXor(quotes[group]) ^ (inside >> 63);
      delimiters[group] &= ~inside;
      long opening = quotes[group] & inside;

      long previousClosing = closing;
      closing = quotes[group] & ~inside;
      long afterClosing = shiftMask(closing, previousClosing);

      long previousSeparators = separators;
      separators = delimiters[group] | lineFeeds[group];

      long previousReturns = closingReturns;
      closingReturns = afterClosing & carriageReturns[group];

      escapes |= afterClosing & opening;
      errors |= lineFeeds[group] & inside;
      errors |= opening & ~(afterClosing | shiftMask(separators, previousSeparators));
      errors |= afterClosing & ~(opening | separators | closingReturns);
      errors |= shiftMask(closingReturns, previousReturns) & ~lineFeeds[group];
    }
    return errors != 0 ? Quoting.IRREGULAR : escapes != 0 ? Quoting.ESCAPED : Quoting.SIMPLE;
  }

  /** Returns the mask of the bytes that follow a set bit. */
  private static long shiftMask(long mask, long previousMask) {
    return (mask << 1) | (previousMask >>> 63);
  }

  private static long computePrefixXor(long mask) {
    mask ^= mask << 1;
    mask ^= mask << 2;
    mask ^= mask << 4;
    mask ^= mask << 8;
    mask ^= mask << 16;
    return mask ^ (mask << 32);
  }
}
