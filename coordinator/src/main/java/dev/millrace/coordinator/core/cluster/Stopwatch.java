package dev.millrace.coordinator.core.cluster;

import dev.millrace.coordinator.core.state.LogicalClock;

/** Measures for how long a condition has held, in the leader's active time. */
public final class Stopwatch {
  private final LogicalClock clock;
  private long startMillis = -1;

  public Stopwatch(LogicalClock clock) {
    this.clock = clock;
  }

  public boolean isRunning() {
    return startMillis >= 0;
  }

  /** Returns 0 while it is stopped. */
  public long getElapsedMillis() {
    return isRunning() ? clock.getActiveMillis() - startMillis : 0;
  }

  /** Starts it unless it is running, or stops it. */
  public void setRunning(boolean running) {
    if (running != isRunning()) {
      startMillis = running ? clock.getActiveMillis() : -1;
    }
  }

  public void restart() {
    startMillis = clock.getActiveMillis();
  }
}
