package dev.millrace.coordinator.server;

/** Unix time as of process start, advanced by a clock that is never set. */
final class MonotonicClock {
  private static final long START_EPOCH_MILLIS = System.currentTimeMillis();
  private static final long START_NANOS = System.nanoTime();

  private MonotonicClock() {}

  static long getMillis() {
    return START_EPOCH_MILLIS + (System.nanoTime() - START_NANOS) / 1_000_000;
  }
}
