package dev.millrace.storage.replica;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The durations of one process's recent read requests, which rise with the load. Thread-safe. */
final class ReadHistory {
  private static final int SAMPLE_COUNT = 32;
  private static final int OVERDUE_FACTOR = 3;
  private static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A server's own slow requests raise its timeout only this far. */
  private static final long MAX_OWN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_400);

  private static final long PEAK_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A server's longest recent request. */
  private record Peak(long durationNanos, long endNanos) {}

  private final long[] durationsNanos = new long[SAMPLE_COUNT];
  private final Map<String, Peak> peaksByServer = new HashMap<>();
  private int nextSampleIndex;
  private long longestNanos = MAX_OWN_OVERDUE_NANOS;

  ReadHistory() {
    Arrays.fill(durationsNanos, longestNanos);
  }

  /**
   * A saturated disk delivers in bursts: most requests find their bytes read ahead, and the others
   * wait for its whole queue. The longest recent request is therefore the measure, not the median.
   */
  synchronized void recordRequest(String server, long durationNanos, long nowNanos) {
    durationsNanos[nextSampleIndex] = durationNanos;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    longestNanos = Arrays.stream(durationsNanos).max().orElseThrow();
    if (OVERDUE_FACTOR * durationNanos > MAX_OWN_OVERDUE_NANOS) {
      removeExpiredPeaks(nowNanos);
      peaksByServer.merge(
          server,
          new Peak(durationNanos, nowNanos),
          (peak, latest) -> peak.durationNanos() > durationNanos ? peak : latest);
    }
  }

  /** The requests of a server that has lost a race show nothing about the others' load. */
  synchronized void removeServer(String server) {
    peaksByServer.remove(server);
  }

  /** While other servers are as late, racing a request would only add to their load. */
  synchronized boolean isOverdue(String server, long elapsedNanos, long nowNanos) {
    if (elapsedNanos > Math.max(MIN_OVERDUE_NANOS, OVERDUE_FACTOR * longestNanos)) {
      return true;
    }
    if (elapsedNanos <= MAX_OWN_OVERDUE_NANOS) {
      return false;
    }
    removeExpiredPeaks(nowNanos);
    return peaksByServer.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(server))
        .allMatch(entry -> elapsedNanos > OVERDUE_FACTOR * entry.getValue().durationNanos());
  }

  private void removeExpiredPeaks(long nowNanos) {
    peaksByServer.values().removeIf(peak -> nowNanos - peak.endNanos() > PEAK_LIFETIME_NANOS);
  }
}
