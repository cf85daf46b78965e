package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.state.JobMarker;
import dev.millrace.protocol.message.JobKey;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Finds out whether the event loop hangs, and for which job. Time is counted in the watchdog's own
 * ticks, so a pause of the whole process does not count. A tick in which the thread ran counts as
 * the CPU time that it got, so a busy machine or collector does not turn a long step into a hang.
 */
final class EventLoopWatchdog {
  private static final Duration TICK = Duration.ofMillis(100);

  /** A job is blamed only if its CPU time in the hung step is this fraction of the timeout. */
  private static final double MIN_BLAMED_FRACTION = 0.1;

  /** A loop that mostly sleeps is found after five timeouts. */
  private static final long MIN_MILLIS_PER_TICK = TICK.toMillis() / 5;

  private final JobMarker marker;
  private final long timeoutMillis;
  private final AtomicLong stallMillis = new AtomicLong();
  private final Map<JobKey, Long> cpuNanosByJob = new HashMap<>();
  private long previousCpuNanos = -1;

  EventLoopWatchdog(JobMarker marker, long timeoutMillis) {
    this.marker = marker;
    this.timeoutMillis = timeoutMillis;
    marker.setStepListener(this::recordStep);
  }

  /** Called by the event loop after each step. */
  void recordStep() {
    stallMillis.setRelease(0);
  }

  /** Returns how long the current step has taken. Any thread may call this. */
  long getStallMillis() {
    return stallMillis.get();
  }

  /** Returns true when a step of {@code eventLoop} exceeds the timeout, or false when it ends. */
  boolean awaitHang(Thread eventLoop) throws InterruptedException {
    while (!eventLoop.join(TICK)) {
      if (recordTick(
          () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(eventLoop.threadId()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the current step has exceeded the timeout. */
  boolean recordTick(LongSupplier cpuClockNanos) {
    if (stallMillis.compareAndSet(0, MIN_MILLIS_PER_TICK)) {
      cpuNanosByJob.clear();
      previousCpuNanos = -1;
      return false;
    }
    long cpuNanos = cpuClockNanos.getAsLong();
    long usedNanos = previousCpuNanos < 0 ? 0 : cpuNanos - previousCpuNanos;
    previousCpuNanos = cpuNanos;
    JobKey job = marker.getCurrentJob();
    if (job != null) {
      cpuNanosByJob.merge(job, usedNanos, Long::sum);
    }
    long countedMillis =
        usedNanos == 0
            ? TICK.toMillis()
            : Math.clamp(usedNanos / 1_000_000, MIN_MILLIS_PER_TICK, TICK.toMillis());
    // The step may have ended meanwhile.
    return stallMillis.updateAndGet(millis -> millis == 0 ? 0 : millis + countedMillis)
        >= timeoutMillis;
  }

  /** Returns the job that took the most CPU time of the hung step. A blocked thread takes none. */
  Optional<JobKey> findBlamedJob() {
    return cpuNanosByJob.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(entry -> entry.getValue() / 1e6 >= MIN_BLAMED_FRACTION * timeoutMillis)
        .map(Map.Entry::getKey);
  }
}
