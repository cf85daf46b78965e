package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Resource;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.InputLayout;
import dev.millrace.coordinator.core.graph.ProgressMeter;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.message.AttemptPhase;

/** Applies the {@link CostRule} to running attempts: would a new attempt finish sooner? */
public final class BackupPolicy {
  /** An executor reports ten times a second, so one that is silent for this long is frozen. */
  private static final long FROZEN_EXECUTOR_MILLIS = 1_000;

  // Without a known cause, an attempt is slow if it is both this many times slower than its peers
  // and this far behind them.
  private static final double SLOW_FACTOR = 2;
  private static final long MIN_DELAY_MILLIS = 750;

  // Queues at healthy disks spread the durations of maps that wait for input, and their
  // backups would take disk time from the others. Such a map must be overdue, and this much slower.
  private static final double MAX_COMPUTING_BLOCKED_FRACTION = 0.2;
  private static final double DISK_QUEUE_FACTOR = 3;

  private static final int MAX_CONCURRENT_ATTEMPTS = 3;

  private final LogicalClock clock;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final CostRule costs;

  public BackupPolicy(LogicalClock clock, Cluster cluster, TaskGraph graph, CostRule costs) {
    this.clock = clock;
    this.cluster = cluster;
    this.graph = graph;
    this.costs = costs;
  }

  /** Requests a backup of a running attempt if that pays. */
  public void checkAttempt(Attempt attempt, boolean isWorkerDead) {
    Task task = attempt.getTask();
    if (!attempt.getJob().hasBackupsEnabled()
        || !task.needsResult()
        || task.isBackupRequested()
        || task.isColocated()
        || costs.canPostpone(task.getStage())) {
      return;
    }
    boolean isFrozen =
        isWorkerDead || attempt.getProgress().getSilentMillis() >= FROZEN_EXECUTOR_MILLIS;
    double backupMillis = estimateStepMillis(attempt, false);
    if (!attempt.getStage().isMap() && !attempt.isFetching()) {
      backupMillis +=
          attempt.getJob().getFetchDurations().estimateMillis(attempt.getSizeBytes(), false);
    }
    if (!isFrozen
        && (cluster.getWorkerCount() == 1
            || !CostRule.isFaster(backupMillis, estimateRemainingMillis(attempt)))) {
      return;
    }
    attempt.markStraggling();
    if (task.getRunning().size() < MAX_CONCURRENT_ATTEMPTS
        && task.getRunning().stream().allMatch(Attempt::isStraggling)
        && costs.trySpend(attempt.getJob(), backupMillis)) {
      graph.requestBackup(task);
    }
  }

  /**
   * Returns the rest of a slow attempt's step, plus what its worker will add to a later step. It is
   * 0 if nothing shows that the attempt is slow, or if a backup would wait for the same disks.
   */
  private double estimateRemainingMillis(Attempt attempt) {
    long nowMillis = clock.getActiveMillis();
    ProgressMeter meter = attempt.getProgress();
    Worker worker = attempt.getWorker();
    double speed = getSpeed(attempt);
    double expectedMillis = estimateStepMillis(attempt, attempt.isCold());
    double remainingMillis =
        meter.estimateRemainingMillis(nowMillis)
            + (meter.getPhase() == AttemptPhase.STARTING ? expectedMillis : 0);
    double laterDelayMillis =
        attempt.isFetching()
            ? attempt.getStage().getDurations().estimateMillis(attempt.getSizeBytes(), false)
                * (1 / worker.getSpeed(Resource.CPU) - 1)
            : 0;
    if (speed < 1) {
      return laterDelayMillis
          + Math.max(
              remainingMillis,
              meter.getPhaseMillis() > 0 ? 0 : (1 - meter.getFraction()) * expectedMillis / speed);
    }
    double stepMillis = (double) meter.getStepMillis(nowMillis);
    if (meter.getBlockedFraction() > MAX_COMPUTING_BLOCKED_FRACTION
        && stepMillis
            < Math.max(1, DISK_QUEUE_FACTOR * meter.getFraction()) * expectedMillis
                + MIN_DELAY_MILLIS) {
      return 0;
    }
    boolean isSlow =
        expectedMillis > 0
            && Math.max(meter.getPhaseMillis(), stepMillis + remainingMillis)
                >= SLOW_FACTOR * expectedMillis
            && stepMillis >= meter.getFraction() * expectedMillis + MIN_DELAY_MILLIS
            && !attempt.getJob().getInput().hasOnlySlowReplicas(attempt.getTask());
    return laterDelayMillis + (isSlow || laterDelayMillis > 0 ? remainingMillis : 0);
  }

  /** Returns how long the attempt's current step takes on a healthy worker, or 0. */
  private static double estimateStepMillis(Attempt attempt, boolean isCold) {
    double peerMillis = attempt.getStepDurations().estimateMillis(attempt.getSizeBytes(), isCold);
    double speed = getSpeed(attempt);
    return peerMillis > 0 || speed == 1
        ? peerMillis
        : attempt.getProgress().getPhaseMillis() * speed;
  }

  /** Returns the lowest speed of its worker's resources that the attempt's current step uses. */
  private static double getSpeed(Attempt attempt) {
    Worker worker = attempt.getWorker();
    if (attempt.isFetching()) {
      return worker.getSpeed(Resource.INBOUND_LINK);
    }
    Task task = attempt.getTask();
    InputLayout input = attempt.getJob().getInput();
    boolean waitsForLink =
        worker.isSlow(Resource.INBOUND_LINK)
            && !input.getBlocks(task).isEmpty()
            && input.computeStoredFraction(task, worker.getHost()::equals) < 1;
    return Math.min(
        worker.getSpeed(Resource.CPU), waitsForLink ? worker.getSpeed(Resource.INBOUND_LINK) : 1);
  }
}
