package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.state.LogicalClock;

/** Measures for how long a condition has held, in the leader's active time. */
final class Stopwatch {
  private final LogicalClock clock;
  private long startMillis = -1;

  Stopwatch(LogicalClock clock) {
    this.clock = clock;
  }

  boolean isRunning() {
    return startMillis >= 0;
  }

  /** Returns 0 while it is stopped. */
  long getElapsedMillis() {
    return isRunning() ? clock.getActiveMillis() - startMillis : 0;
  }

  /** Starts it unless it is running, or stops it. */
  void setRunning(boolean running) {
    if (running != isRunning()) {
      startMillis = running ? clock.getActiveMillis() : -1;
    }
  }

  void restart() {
    startMillis = clock.getActiveMillis();
  }
}
