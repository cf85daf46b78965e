package dev.millrace.worker.executor;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Ends the JVM when live objects fill the heap. The serial collector has no overhead limit, and
 * runs full collections for minutes before it throws an OutOfMemoryError. One thread uses it.
 *
 * <p>By then other threads run for only a few milliseconds between collections, so the check has
 * loaded its classes before, and the JVM exits instead of sending a report.
 */
final class HeapGuard {
  /** The share of the heap that HotSpot's own overhead limit considers full. */
  private static final double FULL_HEAP_FRACTION = 0.98;

  /** Below this share, the check costs nothing and does not load the management classes. */
  private static final double WATCHED_HEAP_FRACTION = 0.7;

  private static final int MAX_FUTILE_COLLECTION_COUNT = 2;
  private static final String FULL_COLLECTOR_NAME = "MarkSweepCompact";

  /** The output and exit code of -XX:+ExitOnOutOfMemoryError, which the worker recognizes. */
  private static final byte[] EXIT_MESSAGE =
      "Terminating due to java.lang.OutOfMemoryError: GC overhead limit exceeded\n"
          .getBytes(StandardCharsets.UTF_8);

  private static final int EXIT_CODE = 3;

  private List<GarbageCollectorMXBean> fullCollectors = List.of();
  private List<MemoryPoolMXBean> pools = List.of();
  private long collectionCount = -1;
  private int futileCollectionCount;

  /** Halts if consecutive full collections have freed almost nothing. Call it regularly. */
  void checkHeap() {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.totalMemory() - runtime.freeMemory()
        < WATCHED_HEAP_FRACTION * runtime.maxMemory()) {
      futileCollectionCount = 0;
      return;
    }
    if (pools.isEmpty()) {
      pools = ManagementFactory.getMemoryPoolMXBeans();
      fullCollectors =
          ManagementFactory.getGarbageCollectorMXBeans().stream()
              .filter(collector -> collector.getName().equals(FULL_COLLECTOR_NAME))
              .toList();
    }
    for (GarbageCollectorMXBean collector : fullCollectors) {
      if (collector.getCollectionCount() != collectionCount) {
        collectionCount = collector.getCollectionCount();
        boolean isFutile = measureLiveBytes() >= FULL_HEAP_FRACTION * runtime.maxMemory();
        futileCollectionCount = isFutile ? futileCollectionCount + 1 : 0;
      }
    }
    if (futileCollectionCount >= MAX_FUTILE_COLLECTION_COUNT) {
      haltOutOfMemory();
    }
  }

  static void haltOutOfMemory() {
    StandardStreams.NATIVE_ERROR.write(EXIT_MESSAGE, 0, EXIT_MESSAGE.length);
    Runtime.getRuntime().halt(EXIT_CODE);
  }

  private long measureLiveBytes() {
    long liveBytes = 0;
    for (MemoryPoolMXBean pool : pools) {
      MemoryUsage usage = pool.getCollectionUsage();
      liveBytes += usage == null ? 0 : usage.getUsed();
    }
    return liveBytes;
  }
}
