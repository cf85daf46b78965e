package dev.millrace.format.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The default partition function: the high 32 bits of the encoded key's XXH3-64 hash with seed 0,
 * unsigned, modulo the partition count. Changing it changes every job's output files.
 */
public final class PartitionHash {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private PartitionHash() {}

  /** Returns the other 32 bits of that hash, which say nothing about the key's partition. */
  public static int hashKey(byte[] key, int offset, int length) {
    return (int) HASHER.hashBytesToLong(key, offset, length);
  }

  public static int getPartition(byte[] key, int offset, int length, int partitionCount) {
    int hash = (int) (HASHER.hashBytesToLong(key, offset, length) >>> 32);
    return Integer.remainderUnsigned(hash, partitionCount);
  }
}
