package dev.millrace.worker.executor;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;

/**
 * Detects that live objects fill the heap. The serial collector has no overhead limit, and runs
 * full collections for minutes before it throws an OutOfMemoryError. One thread uses it.
 */
final class HeapExhaustionDetector {
  /** The share of the heap that HotSpot's own overhead limit considers full. */
  private static final double FULL_HEAP_FRACTION = 0.98;

  private static final int MAX_FUTILE_COLLECTION_COUNT = 2;
  private static final String FULL_COLLECTOR_NAME = "MarkSweepCompact";

  private long collectionCount;
  private int futileCollectionCount;

  /** Returns whether consecutive full collections have freed almost nothing. Call it regularly. */
  boolean isExhausted() {
    Runtime runtime = Runtime.getRuntime();
    double limitBytes = FULL_HEAP_FRACTION * runtime.maxMemory();
    if (runtime.totalMemory() - runtime.freeMemory() < limitBytes) {
      futileCollectionCount = 0;
      return false; // Most executors never load the management classes.
    }
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().equals(FULL_COLLECTOR_NAME)
          && collector.getCollectionCount() != collectionCount) {
        collectionCount = collector.getCollectionCount();
        futileCollectionCount = measureLiveBytes() < limitBytes ? 0 : futileCollectionCount + 1;
      }
    }
    return futileCollectionCount >= MAX_FUTILE_COLLECTION_COUNT;
  }

  private static long measureLiveBytes() {
    long liveBytes = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      MemoryUsage usage = pool.getCollectionUsage();
      liveBytes += usage == null ? 0 : usage.getUsed();
    }
    return liveBytes;
  }
}
