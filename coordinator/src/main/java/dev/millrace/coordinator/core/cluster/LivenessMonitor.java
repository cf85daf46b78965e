package dev.millrace.coordinator.core.cluster;

import static dev.millrace.coordinator.core.cluster.Fault.INTERMITTENT;

import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Detects workers that stop sending. A short silence only suspends assignments and allows backups;
 * the worker is lost after the configured timeout.
 */
public final class LivenessMonitor {
  private static final int MAX_HEARTBEATS_PER_MILLI = 5;
  private static final int MAX_SCALED_INTERVAL_MILLIS = 800;
  private static final int SILENT_HEARTBEAT_COUNT = 4;
  private static final double GAP_SMOOTHING = 0.01;

  /** Lengthens the timeout while many workers are silent, which points at overload or our link. */
  private static final int MASS_SILENCE_TIMEOUT_FACTOR = 3;

  private static final int MIN_MASS_SILENCE_COUNT = 3;

  /** The cluster counts as overloaded after this part of the workers were silent and came back. */
  private static final double OVERLOAD_RECOVERED_FRACTION = 0.06;

  private static final long OVERLOAD_MILLIS = 20_000;

  private final CoreConfig config;
  private final LogicalClock clock;
  private final Cluster cluster;

  // Both are ordered by the time of the last message.
  private final SequencedSet<Worker> responsive = new LinkedHashSet<>();
  private final SequencedSet<Worker> silent = new LinkedHashSet<>();

  /** The moving mean of the time between a worker's messages, which grows under overload. */
  private double meanGapMillis;

  private final ReportWindow recoveredWorkers = new ReportWindow(OVERLOAD_MILLIS);
  private long overloadUntilMillis;

  public LivenessMonitor(CoreConfig config, LogicalClock clock, Cluster cluster) {
    this.config = config;
    this.clock = clock;
    this.cluster = cluster;
  }

  public int getHeartbeatIntervalMillis() {
    return Math.max(
        config.heartbeatIntervalMillis(),
        Math.min(cluster.getWorkerCount() / MAX_HEARTBEATS_PER_MILLI, MAX_SCALED_INTERVAL_MILLIS));
  }

  public void onMessage(Worker worker) {
    long nowMillis = clock.getActiveMillis();
    if (worker.getLastHeardEpochMillis() != 0) {
      meanGapMillis += GAP_SMOOTHING * ((double) getSilenceMillis(worker) - meanGapMillis);
    }
    if (worker.isSilent() && !isOverloaded()) {
      worker.addSilence(getSilenceMillis(worker));
    }
    worker.recordMessage(clock);
    responsive.addLast(worker);
    if (worker.isSilent()) {
      silent.remove(worker);
      boolean isRepeated =
          worker.getResumeMillis() > 0
              && nowMillis - worker.getResumeMillis() < INTERMITTENT.minPeriodMillis;
      cluster.setSilent(worker, false);
      if (recoveredWorkers.addReport(worker, nowMillis)
          >= Math.max(
              MIN_MASS_SILENCE_COUNT, OVERLOAD_RECOVERED_FRACTION * cluster.getWorkerCount())) {
        overloadUntilMillis = nowMillis + OVERLOAD_MILLIS;
      }
      // Heartbeats queue behind data on a slow link, often before any transfer shows the cause.
      if (isRepeated
          && !isOverloaded()
          && (worker.getFault() == null || worker.getFault() == INTERMITTENT)) {
        cluster.reportFault(worker, INTERMITTENT);
      }
    }
  }

  public void removeWorker(Worker worker) {
    responsive.remove(worker);
    silent.remove(worker);
  }

  /** Marks workers as silent, and passes those that have timed out to {@code onTimeout}. */
  public void checkWorkers(Consumer<Worker> onTimeout) {
    double silenceMillis =
        Math.min(
            SILENT_HEARTBEAT_COUNT * Math.max(getHeartbeatIntervalMillis(), meanGapMillis),
            config.workerTimeoutMillis());
    while (!responsive.isEmpty() && getSilenceMillis(responsive.getFirst()) > silenceMillis) {
      Worker worker = responsive.removeFirst();
      silent.add(worker);
      cluster.setSilent(worker, true);
    }
    long timeoutMillis =
        (long) config.workerTimeoutMillis() * (isOverloaded() ? MASS_SILENCE_TIMEOUT_FACTOR : 1);
    while (!silent.isEmpty() && getSilenceMillis(silent.getFirst()) > timeoutMillis) {
      onTimeout.accept(silent.removeFirst());
    }
  }

  /**
   * Returns whether a worker is silent now or intermittently, and its peers do not explain that.
   * Overload explains up to half of the timeout, and a silent majority explains any silence.
   */
  public boolean isUnresponsive(Worker worker) {
    return (worker.isSilent() || worker.getFault() == INTERMITTENT)
        && !isMajoritySilent()
        && (!isOverloaded() || getSilenceMillis(worker) > config.workerTimeoutMillis() / 2);
  }

  /** Returns whether so many workers are or were silent that overload is the likely cause. */
  private boolean isOverloaded() {
    return clock.getActiveMillis() < overloadUntilMillis || isMajoritySilent();
  }

  private boolean isMajoritySilent() {
    return silent.size() >= MIN_MASS_SILENCE_COUNT && silent.size() > responsive.size();
  }

  private long getSilenceMillis(Worker worker) {
    return clock.getActiveMillis() - worker.getLastHeardMillis();
  }
}
