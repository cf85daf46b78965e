package dev.millrace.format.record;

/**
 * A 64-bit hash of a padded range that detects accidental changes. Unlike a general-purpose hash it
 * has no cases for the last bytes, whose branches are unpredictable when lengths vary.
 */
public final class ContentHash {
  private static final int HALF_STRIPE_BYTES = ByteArrays.MAX_MASKED_BYTES;
  private static final int STRIPE_BYTES = 2 * HALF_STRIPE_BYTES;

  // Each pair of words in a stripe has its own constant, so that exchanging pairs changes the sum.
  private static final long PAIR_0 = 0x9E3779B97F4A7C15L;
  private static final long PAIR_1 = 0xC2B2AE3D27D4EB4FL;
  private static final long PAIR_2 = 0xD6E8FEB86659FD93L;
  private static final long PAIR_3 = 0xBF58476D1CE4E5B9L;
  private static final long LENGTH_MULTIPLIER = 0x94D049BB133111EBL;

  private ContentHash() {}

  public static long hashBytes(byte[] padded, int offset, int length) {
    long seed = (length + 1L) * LENGTH_MULTIPLIER;
    if (length > STRIPE_BYTES) {
      return hashStripes(padded, offset, offset + length, seed);
    }
    if (length > HALF_STRIPE_BYTES) {
      return hashStripe(padded, offset, offset + length - HALF_STRIPE_BYTES, seed);
    }
    return foldProduct(
            ByteArrays.getMaskedWord(padded, offset, length, 0) ^ PAIR_0,
            ByteArrays.getMaskedWord(padded, offset, length, 1) ^ seed)
        + foldProduct(
            ByteArrays.getMaskedWord(padded, offset, length, 2) ^ PAIR_1,
            ByteArrays.getMaskedWord(padded, offset, length, 3) ^ seed);
  }

  /** The halves of the last stripe are moved back so that they end within the range. */
  private static long hashStripes(byte[] bytes, int start, int end, long seed) {
    int lastHalf = end - HALF_STRIPE_BYTES;
    long hash = seed;
    int position = start;
    do {
      hash = hashStripe(bytes, position, position + HALF_STRIPE_BYTES, hash);
      position += STRIPE_BYTES;
    } while (end - position > STRIPE_BYTES);
    return hashStripe(bytes, Math.min(position, lastHalf), lastHalf, hash);
  }

  private static long hashStripe(byte[] bytes, int firstHalf, int secondHalf, long seed) {
    return hashPair(bytes, firstHalf, PAIR_0, seed)
        + hashPair(bytes, firstHalf + 2 * Long.BYTES, PAIR_1, seed)
        + hashPair(bytes, secondHalf, PAIR_2, seed)
        + hashPair(bytes, secondHalf + 2 * Long.BYTES, PAIR_3, seed);
  }

  private static long hashPair(byte[] bytes, int offset, long constant, long seed) {
    return foldProduct(
        ByteArrays.getLong(bytes, offset) ^ constant,
        ByteArrays.getLong(bytes, offset + Long.BYTES) ^ seed);
  }

  private static long foldProduct(long left, long right) {
    return Math.multiplyHigh(left, right) ^ (left * right);
  }
}
