package dev.millrace.coordinator.core.state;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The time as the events report it, and timers on that time. */
public final class LogicalClock {
  private static final long MAX_TICK_GAP_MILLIS = 250;

  private record Timer(long dueEpochMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueEpochMillis).thenComparingLong(Timer::sequence));
  private long timerCount;
  private long epochMillis;
  private long tickEpochMillis;
  private long tickActiveMillis;

  public LogicalClock(long epochMillis) {
    this.epochMillis = epochMillis;
    this.tickEpochMillis = epochMillis;
  }

  /** Returns Unix time, for display and deadlines. */
  public long getEpochMillis() {
    return epochMillis;
  }

  /**
   * Returns the time for which this leader has been processing ticks. It stands still while the
   * process is paused or overloaded, so a timeout on it never attributes that to a worker.
   */
  public long getActiveMillis() {
    return tickActiveMillis + Math.min(epochMillis - tickEpochMillis, MAX_TICK_GAP_MILLIS);
  }

  public void advanceTo(long nowMillis) {
    epochMillis = Math.max(epochMillis, nowMillis);
  }

  /** Runs {@code action} on the first tick after {@code delayMillis}. */
  public void scheduleTimer(long delayMillis, Runnable action) {
    timers.add(new Timer(epochMillis + delayMillis, timerCount++, action));
  }

  public void onTick() {
    tickActiveMillis = getActiveMillis();
    tickEpochMillis = epochMillis;
    while (!timers.isEmpty() && timers.element().dueEpochMillis() <= epochMillis) {
      timers.remove().action().run();
    }
  }
}
