package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.state.JobMarker;
import dev.millrace.protocol.message.JobKey;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds out whether the event loop hangs, and for which job. Time is counted in the watchdog's own
 * ticks, so a pause of the whole process does not count.
 */
final class EventLoopWatchdog {
  private static final Duration TICK = Duration.ofMillis(100);

  /** A job is blamed only if its CPU time in the hung step is this fraction of the timeout. */
  private static final double MIN_BLAMED_FRACTION = 0.1;

  private final JobMarker marker;
  private final long timeoutMillis;
  private final AtomicLong stallMillis = new AtomicLong();
  private final Map<JobKey, Long> cpuNanosByJob = new HashMap<>();

  EventLoopWatchdog(JobMarker marker, long timeoutMillis) {
    this.marker = marker;
    this.timeoutMillis = timeoutMillis;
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
    long previousCpuNanos = -1;
    while (!eventLoop.join(TICK)) {
      long elapsedMillis = stallMillis.getAndAdd(TICK.toMillis());
      if (elapsedMillis >= timeoutMillis) {
        return true;
      }
      if (elapsedMillis == 0) {
        cpuNanosByJob.clear();
        previousCpuNanos = -1;
        continue;
      }
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(eventLoop.threadId());
      JobKey job = marker.getCurrentJob();
      if (job != null && previousCpuNanos >= 0) {
        cpuNanosByJob.merge(job, cpuNanos - previousCpuNanos, Long::sum);
      }
      previousCpuNanos = cpuNanos;
    }
    return false;
  }

  /** Returns the job that took the most CPU time of the hung step. A blocked thread takes none. */
  Optional<JobKey> findBlamedJob() {
    return cpuNanosByJob.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(entry -> entry.getValue() / 1e6 >= MIN_BLAMED_FRACTION * timeoutMillis)
        .map(Map.Entry::getKey);
  }
}
