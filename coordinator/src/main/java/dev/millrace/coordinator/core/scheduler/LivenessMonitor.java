package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Detects workers that stop sending. A short silence only suspends assignments and allows backups;
 * the worker is lost after the configured timeout.
 */
final class LivenessMonitor {
  private static final int MAX_HEARTBEATS_PER_MILLI = 5;
  private static final int MAX_SCALED_INTERVAL_MILLIS = 800;
  private static final int SILENT_HEARTBEAT_COUNT = 6;
  private static final int SPARE_INTERVAL_FACTOR = 4;
  private static final double GAP_SMOOTHING = 0.01;

  /** Lengthens the timeout while many workers are silent, which points at overload or our link. */
  private static final int MASS_SILENCE_TIMEOUT_FACTOR = 3;

  private static final int MIN_MASS_SILENCE_COUNT = 3;

  // The cluster counts as overloaded for some time after this many workers were silent and came
  // back.
  private static final double OVERLOAD_RECOVERED_FRACTION = 0.06;
  private static final long OVERLOAD_MILLIS = 20_000;

  private final CoreConfig config;
  private final LogicalClock clock;
  private final WorkerPool workers;

  // Both are ordered by the time of the last message.
  private final SequencedSet<Worker> responsive = new LinkedHashSet<>();
  private final SequencedSet<Worker> silent = new LinkedHashSet<>();

  /** The moving mean of the time between a worker's messages, which grows under overload. */
  private double meanGapMillis;

  private final ReportWindow recoveredWorkers = new ReportWindow(OVERLOAD_MILLIS);
  private long overloadUntilMillis;

  LivenessMonitor(CoreConfig config, LogicalClock clock, WorkerPool workers) {
    this.config = config;
    this.clock = clock;
    this.workers = workers;
  }

  int getHeartbeatIntervalMillis() {
    return Math.max(
        config.heartbeatIntervalMillis(),
        Math.min(workers.getWorkerCount() / MAX_HEARTBEATS_PER_MILLI, MAX_SCALED_INTERVAL_MILLIS));
  }

  /** A spare worker has no progress to report, and its heartbeats take CPU from its host. */
  int getHeartbeatIntervalMillis(Worker worker) {
    return (isIdleSpare(worker) ? SPARE_INTERVAL_FACTOR : 1) * getHeartbeatIntervalMillis();
  }

  void onMessage(Worker worker) {
    long nowMillis = clock.getActiveMillis();
    if (worker.lastHeardEpochMillis != 0 && !worker.spare) {
      meanGapMillis +=
          GAP_SMOOTHING * ((double) (nowMillis - worker.lastHeardMillis) - meanGapMillis);
    }
    worker.lastHeardMillis = nowMillis;
    worker.lastHeardEpochMillis = clock.getEpochMillis();
    responsive.addLast(worker);
    if (worker.silent) {
      worker.silent = false;
      worker.recentlySilentUntilMillis = nowMillis + OVERLOAD_MILLIS;
      silent.remove(worker);
      workers.reindexHealth(worker);
      // A host that is known to be slow says nothing about the load of the others.
      if (!worker.spare
          && workers.hosts.getFailureDomain(worker).stream().allMatch(peer -> peer.problem == null)
          && recoveredWorkers.addReport(worker, nowMillis)
              >= Math.max(
                  MIN_MASS_SILENCE_COUNT, OVERLOAD_RECOVERED_FRACTION * workers.getWorkerCount())) {
        overloadUntilMillis = nowMillis + OVERLOAD_MILLIS;
      }
    }
  }

  void removeWorker(Worker worker) {
    responsive.remove(worker);
    silent.remove(worker);
  }

  /** Marks workers as silent, and passes those that have timed out to {@code onTimeout}. */
  void checkWorkers(Consumer<Worker> onTimeout) {
    double silenceMillis =
        Math.min(
            SILENT_HEARTBEAT_COUNT * Math.max(getHeartbeatIntervalMillis(), meanGapMillis),
            config.workerTimeoutMillis());
    while (!responsive.isEmpty() && getSilenceMillis(responsive.getFirst()) > silenceMillis) {
      Worker worker = responsive.removeFirst();
      worker.silent = true;
      silent.add(worker);
      workers.reindexHealth(worker);
    }
    long timeoutMillis =
        (long) config.workerTimeoutMillis() * (isMassSilence() ? MASS_SILENCE_TIMEOUT_FACTOR : 1);
    while (!silent.isEmpty() && getSilenceMillis(silent.getFirst()) > timeoutMillis) {
      onTimeout.accept(silent.removeFirst());
    }
  }

  List<Worker> getSilentOutliers() {
    return silent.stream().takeWhile(this::isSilentOutlier).toList();
  }

  /**
   * Returns whether a worker is silent and that is likely to be its own fault. Overload explains up
   * to half of the timeout, and a silent majority explains any silence.
   */
  boolean isSilentOutlier(Worker worker) {
    return worker.silent
        && !isMajoritySilent()
        && (!isMassSilence() || getSilenceMillis(worker) > config.workerTimeoutMillis() / 2);
  }

  /** Returns whether so many workers are or were silent that overload is the likely cause. */
  boolean isMassSilence() {
    return clock.getActiveMillis() < overloadUntilMillis || isMajoritySilent();
  }

  private boolean isIdleSpare(Worker worker) {
    return worker.spare
        && worker.attempts.isEmpty()
        && SILENT_HEARTBEAT_COUNT * getHeartbeatIntervalMillis() <= config.workerTimeoutMillis();
  }

  private boolean isMajoritySilent() {
    return silent.size() >= MIN_MASS_SILENCE_COUNT && silent.size() > responsive.size();
  }

  private long getSilenceMillis(Worker worker) {
    return clock.getActiveMillis() - worker.lastHeardMillis;
  }
}
