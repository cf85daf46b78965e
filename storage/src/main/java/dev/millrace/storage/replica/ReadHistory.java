package dev.millrace.storage.replica;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What one process's recent requests show about usual durations and slow servers. Thread-safe. */
final class ReadHistory {
  private static final int SAMPLE_COUNT = 32;
  private static final int OVERDUE_FACTOR = 3;
  private static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long MAX_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_400);
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long[] durationsNanos = new long[SAMPLE_COUNT];
  private final Map<String, Long> slowSinceNanosByServer = new HashMap<>();
  private int nextSampleIndex;
  private long overdueNanos = MAX_OVERDUE_NANOS;

  ReadHistory() {
    Arrays.fill(durationsNanos, MAX_OVERDUE_NANOS);
  }

  /**
   * A saturated disk delivers in bursts: most requests find their bytes read ahead, and the others
   * wait for its whole queue. The longest recent request is therefore the measure, not the median.
   */
  synchronized void recordFinishedRequest(long elapsedNanos) {
    durationsNanos[nextSampleIndex] = elapsedNanos;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    long longestNanos = Arrays.stream(durationsNanos).max().orElseThrow();
    overdueNanos = Math.clamp(OVERDUE_FACTOR * longestNanos, MIN_OVERDUE_NANOS, MAX_OVERDUE_NANOS);
  }

  synchronized boolean isOverdue(long elapsedNanos) {
    return elapsedNanos > overdueNanos;
  }

  synchronized void recordSlowServer(String server, long nowNanos) {
    slowSinceNanosByServer.put(server, nowNanos);
  }

  /** Returns whether {@code server} has lately been slow or failed. */
  synchronized boolean isAvoided(String server, long nowNanos) {
    Long sinceNanos = slowSinceNanosByServer.get(server);
    return sinceNanos != null && nowNanos - sinceNanos < AVOIDANCE_NANOS;
  }
}
