package dev.millrace.shuffle.segment;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.ContentHash;

/**
 * Computes the totals and the digest of a sequence of records from their logical content: each
 * record's partition, key and value.
 */
public final class RecordHasher {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private long keyHash;
  private int keyLength;
  private long recordCount;
  private long byteCount;
  private long checksum;
  private long digest;

  /** Sets the partition and key of the values that follow. */
  public void setKey(int partition, byte[] key, int offset, int length) {
    keyHash = (ContentHash.hashBytes(key, offset, length) + partition) * MULTIPLIER;
    keyLength = length;
  }

  /** Adds a record whose value is in a padded array. */
  public void addValue(byte[] value, int offset, int length) {
    // Not linear, so that exchanging values between two keys changes the sum.
    long recordHash = mixBits(keyHash + hashValue(value, offset, length));
    recordCount++;
    byteCount += (long) keyLength + length;
    checksum += recordHash;
    digest = Long.rotateLeft(digest, 29) * MULTIPLIER + recordHash;
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns the totals, which do not depend on the order of the records. */
  public ShuffleTotals getTotals() {
    return new ShuffleTotals(recordCount, byteCount, checksum);
  }

  /** Returns a hash that depends on the order of the records. */
  public long getDigest() {
    return digest;
  }

  /** A value shorter than a word needs no hash function: this is injective for those. */
  private static long hashValue(byte[] value, int offset, int length) {
    return length < Long.BYTES
        ? (ByteArrays.getMaskedWord(value, offset, length, 0) | (1L << (length * Byte.SIZE)))
            * MULTIPLIER
        : ContentHash.hashBytes(value, offset, length);
  }

  static long mixBits(long value) {
    long product = (value ^ (value >>> 32)) * MULTIPLIER;
    return product ^ (product >>> 29);
  }
}
