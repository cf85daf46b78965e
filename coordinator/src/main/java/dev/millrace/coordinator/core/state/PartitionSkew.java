package dev.millrace.coordinator.core.state;

/** The definition of a skewed partition. */
public final class PartitionSkew {
  private static final int SKEW_FACTOR = 3;
  private static final long MIN_SKEWED_BYTES = 64 << 10;

  private PartitionSkew() {}

  /** Returns whether a partition is far above the mean of the other partitions. */
  public static boolean isSkewed(long partitionBytes, long totalBytes, int partitionCount) {
    return partitionCount > 1
        && partitionBytes >= MIN_SKEWED_BYTES
        && partitionBytes > SKEW_FACTOR * ((totalBytes - partitionBytes) / (partitionCount - 1));
  }
}
