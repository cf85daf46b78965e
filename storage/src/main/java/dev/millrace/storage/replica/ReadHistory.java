package dev.millrace.storage.replica;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What one process's recent requests show about the usual rate and slow servers. Thread-safe. */
final class ReadHistory {
  private static final int SAMPLE_COUNT = 15;
  private static final double INITIAL_BYTES_PER_SECOND = 25e6;

  /** With these bounds a silent server is left after 0.14 to 0.5 s, whatever came before. */
  private static final double MIN_BYTES_PER_SECOND = 5e6;

  private static final double MAX_BYTES_PER_SECOND = 50e6;
  private static final int OVERDUE_FACTOR = 4;
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long GRACE_BYTES = 512 << 10;
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final double[] rates = new double[SAMPLE_COUNT];
  private final Map<String, Long> slowSinceNanosByServer = new HashMap<>();
  private int nextSampleIndex;
  private double usualBytesPerSecond = INITIAL_BYTES_PER_SECOND;

  ReadHistory() {
    Arrays.fill(rates, INITIAL_BYTES_PER_SECOND);
  }

  synchronized void recordFinishedRequest(long byteCount, long elapsedNanos) {
    if (byteCount >= GRACE_BYTES) { // The time of a smaller request is mostly latency.
      rates[nextSampleIndex] = byteCount * 1e9 / Math.max(1, elapsedNanos);
      nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
      double[] sorted = rates.clone();
      Arrays.sort(sorted);
      usualBytesPerSecond =
          Math.clamp(sorted[SAMPLE_COUNT / 2], MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    }
  }

  /** Returns whether a request has delivered far less than one at the usual rate would have. */
  synchronized boolean isOverdue(long byteCount, long elapsedNanos) {
    return elapsedNanos - GRACE_NANOS
        > OVERDUE_FACTOR * (byteCount + GRACE_BYTES) * 1e9 / usualBytesPerSecond;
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
