package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.HostEstimator;
import dev.millrace.coordinator.core.cluster.Resource;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.DurationModel;
import dev.millrace.coordinator.core.graph.InputLayout;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.ProgressMeter;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.AttemptPhase;

/** Applies the {@link CostRule} to running attempts: would a new attempt finish sooner? */
public final class BackupPolicy {
  /** An executor reports ten times a second, so one that is silent for this long is frozen. */
  private static final long FROZEN_EXECUTOR_MILLIS = 1_000;

  // Without a known cause, an attempt is slow if it is both this many times slower than its peers
  // and this far behind them.
  private static final double SLOW_FACTOR = 2;
  private static final long MIN_DELAY_MILLIS = 750;

  /**
   * Queues at healthy disks spread the durations of maps that wait for input, and their backups
   * would take disk time from the others. Such a map must be overdue, and this much slower.
   */
  private static final double DISK_QUEUE_FACTOR = 3;

  /** In the tail of a stage, a backup competes with few attempts. */
  private static final long MIN_TAIL_DELAY_MILLIS = 300;

  private static final int MAX_CONCURRENT_ATTEMPTS = 3;

  private final LogicalClock clock;
  private final Cluster cluster;
  private final HostEstimator estimator;
  private final TaskGraph graph;
  private final CostRule costs;

  public BackupPolicy(
      LogicalClock clock,
      Cluster cluster,
      HostEstimator estimator,
      TaskGraph graph,
      CostRule costs) {
    this.clock = clock;
    this.cluster = cluster;
    this.estimator = estimator;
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
    double backupMillis = estimateBackupMillis(attempt) + estimateDisplacementMillis(attempt);
    if (!isWorkerDead
        && !isFrozen(attempt)
        && (cluster.getWorkerCount() == 1
            || !CostRule.isFaster(backupMillis, estimateRemainingMillis(attempt)))) {
      return;
    }
    attempt.markStraggling();
    if (task.getRunning().size() < MAX_CONCURRENT_ATTEMPTS
        && task.getRunning().stream().allMatch(Attempt::isStraggling)
        && (cluster.getIdleWorkers().getHostCount() > 0
            || costs.trySpend(attempt.getJob(), backupMillis))) {
      if (needsRestart(attempt)) {
        graph.cancelAssignment(
            attempt.getAssignment(),
            AttemptState.PREEMPTED,
            "A host that stores its output is slow");
      } else {
        for (Attempt member : attempt.getGroupMembers()) {
          if (member.equals(attempt)
              || (member.isWaitingInGroup() && member.getTask().getRunning().size() == 1)) {
            member.markStraggling();
            graph.requestBackup(member.getTask());
          }
        }
      }
    }
  }

  /**
   * Without a free slot, an attempt that only needs other hosts for its output gives up its own.
   */
  private boolean needsRestart(Attempt attempt) {
    return attempt.getTask().getStartedCount() == 1
        && cluster.getIdleWorkers().getHostCount() == 0
        && attempt.getOutputHosts().stream().anyMatch(host -> host.getWriteSpeed() < 1);
  }

  /** HDFS repairs a pipeline through a dead host only after a timeout, if the task outlasts it. */
  private boolean isFrozen(Attempt attempt) {
    ProgressMeter meter = attempt.getProgress();
    return meter.getSilentMillis() >= FROZEN_EXECUTOR_MILLIS
        || (isInTail(attempt.getStage())
            && !attempt.isFetching()
            && attempt.getOutputHosts().stream().anyMatch(Host::isDown));
  }

  /** A backup repeats the steps up to the attempt's; the later ones cost both the same. */
  private double estimateBackupMillis(Attempt attempt) {
    Stage stage = attempt.getStage();
    long sizeBytes = attempt.getSizeBytes();
    double stepMillis = estimateStepMillis(attempt, false);
    if (stage.isMap()) {
      // Idle disks serve it faster than they served its peers.
      return isInTail(stage) && attempt.getProgress().isWaitingForInput()
          ? Math.min(
              stepMillis,
              Math.max(
                  stage.getComputeDurations().estimateMillis(sizeBytes, false),
                  estimateTransferMillis(Resource.DISK, sizeBytes)))
          : stepMillis;
    }
    if (attempt.isFetching()) {
      return stepMillis;
    }
    double fetchMillis = attempt.getJob().getFetchDurations().estimateMillis(sizeBytes, false);
    return stepMillis
        + (isInTail(stage)
            ? Math.min(fetchMillis, estimateTransferMillis(Resource.INBOUND_LINK, sizeBytes))
            : fetchMillis);
  }

  /** Without a free slot, the backup of a map displaces a reducer, which then fetches again. */
  private double estimateDisplacementMillis(Attempt attempt) {
    Job job = attempt.getJob();
    if (!attempt.getStage().isMap()
        || job.getFetchingReducers().isEmpty()
        || cluster.getIdleWorkers().getHostCount() > 0) {
      return 0;
    }
    Attempt reducer = job.getFetchingReducers().getLast();
    return (double) reducer.getProgress().getStepMillis(clock.getActiveMillis());
  }

  private double estimateTransferMillis(Resource resource, long byteCount) {
    double rate = estimator.getTypicalRate(resource);
    return rate > 0 ? (double) byteCount / rate : Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the rest of a slow attempt's step, plus what its worker will add to a later step. It is
   * 0 if nothing shows that the attempt is slow.
   */
  private double estimateRemainingMillis(Attempt attempt) {
    ProgressMeter meter = attempt.getProgress();
    double speed = getSpeed(attempt);
    double expectedMillis = estimateStepMillis(attempt, attempt.isCold());
    double remainingMillis =
        meter.estimateRemainingMillis(clock.getActiveMillis())
            + (meter.getPhase() == AttemptPhase.STARTING ? expectedMillis : 0);
    double laterDelayMillis =
        attempt.isFetching()
            ? attempt.getStage().getDurations().estimateMillis(attempt.getSizeBytes(), false)
                * (1 / attempt.getWorker().getSpeed(Resource.CPU) - 1)
            : 0;
    if (speed < 1 && meter.getPhaseMillis() == 0) {
      remainingMillis =
          Math.max(remainingMillis, (1 - meter.getFraction()) * expectedMillis / speed);
    }
    return speed < 1
            || laterDelayMillis > 0
            || isBehindPeers(attempt, expectedMillis, remainingMillis)
        ? remainingMillis + laterDelayMillis
        : 0;
  }

  /** Returns false if a backup would wait for the same disks. */
  private boolean isBehindPeers(Attempt attempt, double expectedMillis, double remainingMillis) {
    ProgressMeter meter = attempt.getProgress();
    double stepMillis = (double) meter.getStepMillis(clock.getActiveMillis());
    boolean isInTail = isInTail(attempt.getStage());
    double dueFraction =
        meter.isWaitingForInput()
            ? Math.max(1, isInTail ? 1 : DISK_QUEUE_FACTOR * meter.getFraction())
            : meter.getFraction();
    // A reducer that has not started would wait a whole wave for the slot of this one's backup.
    return expectedMillis > 0
        && (attempt.getStage().isMap() || attempt.getStage().getPending().isEmpty())
        && Math.max(meter.getPhaseMillis(), stepMillis + remainingMillis)
            >= SLOW_FACTOR * expectedMillis
        && stepMillis
            >= dueFraction * expectedMillis + (isInTail ? MIN_TAIL_DELAY_MILLIS : MIN_DELAY_MILLIS)
        && !attempt.getJob().getInput().hasOnlySlowReplicas(attempt.getTask());
  }

  private boolean isInTail(Stage stage) {
    return stage.isInTail(cluster.getSlotCount());
  }

  /** Returns how long the attempt's current step takes on a healthy worker, or 0. */
  private static double estimateStepMillis(Attempt attempt, boolean isCold) {
    DurationModel peers = attempt.getStepDurations();
    double speed = getSpeed(attempt);
    // One slow host can be in the output pipelines of so many attempts that they look normal.
    double peerMillis =
        speed < 1
            ? peers.estimateMedianMillis(attempt.getSizeBytes())
            : peers.estimateMillis(attempt.getSizeBytes(), isCold);
    return peerMillis > 0 || speed == 1
        ? peerMillis
        : attempt.getProgress().getPhaseMillis() * speed;
  }

  /** Returns the lowest speed of the resources that the attempt's current step uses. */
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
    double speed =
        Math.min(
            worker.getSpeed(Resource.CPU),
            waitsForLink ? worker.getSpeed(Resource.INBOUND_LINK) : 1);
    return attempt.getOutputHosts().stream()
        .mapToDouble(Host::getWriteSpeed)
        .reduce(speed, Math::min);
  }
}
