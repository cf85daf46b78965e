package dev.millrace.storage;

/**
 * The room in a storage system, or under a quota.
 *
 * @param directoryBytes what the files of one directory occupy, replicas included
 * @param capacityBytes 0 if it is unknown
 */
public record StorageUsage(long directoryBytes, long capacityBytes, long freeBytes) {
  /** Storage that is full beside a smaller share was filled by something else. */
  private static final int MIN_PERCENT_OF_CAPACITY = 2;

  private static final long MIN_BYTES_WITHOUT_CAPACITY = 64L << 20;

  /** Returns whether the directory is a cause of storage being full. */
  public boolean isFilledByDirectory() {
    long minBytes =
        capacityBytes > 0
            ? capacityBytes / 100 * MIN_PERCENT_OF_CAPACITY
            : MIN_BYTES_WITHOUT_CAPACITY;
    return directoryBytes > minBytes && freeBytes < directoryBytes;
  }
}
