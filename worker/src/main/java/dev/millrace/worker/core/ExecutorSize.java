package dev.millrace.worker.core;

/**
 * The heap of an executor.
 *
 * @param capacity how many groups it runs at once, each with {@code taskMemoryBytes}
 */
public record ExecutorSize(long taskMemoryBytes, int capacity) {
  /** A larger heap loses compressed pointers, and with them the ahead-of-time cache. */
  private static final long MAX_SHARED_HEAP_BYTES = 30L << 30;

  /** Returns the size of the fewest equal executors that run {@code groupCount} groups at once. */
  static ExecutorSize forGroups(long taskMemoryBytes, int groupCount) {
    long maxCapacity = Math.max(1, MAX_SHARED_HEAP_BYTES / taskMemoryBytes);
    int executorCount = (int) Math.ceilDiv(groupCount, maxCapacity);
    return new ExecutorSize(taskMemoryBytes, Math.ceilDiv(groupCount, executorCount));
  }

  public boolean isShared() {
    return capacity > 1;
  }

  public long getHeapBytes() {
    return capacity * taskMemoryBytes;
  }

  /** A shared heap has room for groups that take no slot: borrowers, and cancelled ones. */
  int getMaxThreadCount() {
    return isShared() ? 2 * capacity + 1 : 1;
  }
}
