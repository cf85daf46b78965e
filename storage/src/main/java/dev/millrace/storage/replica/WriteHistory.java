package dev.millrace.storage.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The durations of one process's recent write requests, which rise with the load. Thread-safe. */
final class WriteHistory {
  /** A request is slow only if it takes this many times as long as comparable ones. */
  static final int SLOW_FACTOR = 3;

  private static final int MAX_SAMPLE_COUNT = 32;
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Sample(long durationNanos, long endNanos) {}

  private final long minTimeoutNanos;
  private final Deque<Sample> samples = new ArrayDeque<>();

  WriteHistory(long minTimeoutMillis) {
    minTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(minTimeoutMillis);
  }

  synchronized void recordRequest(long durationNanos, long nowNanos) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.add(new Sample(durationNanos, nowNanos));
  }

  /**
   * Compares a running request with the upper quartile of those that ended during it, or shortly
   * before its start.
   */
  synchronized boolean isOverdue(long elapsedNanos, long nowNanos) {
    if (elapsedNanos <= minTimeoutNanos) {
      return false;
    }
    long[] durationsNanos =
        samples.stream()
            .filter(sample -> nowNanos - sample.endNanos() < elapsedNanos + SAMPLE_LIFETIME_NANOS)
            .mapToLong(Sample::durationNanos)
            .sorted()
            .toArray();
    return durationsNanos.length == 0
        || elapsedNanos > SLOW_FACTOR * durationsNanos[durationsNanos.length * 3 / 4];
  }
}
