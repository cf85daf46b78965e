package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.HostEstimator;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import java.time.Duration;

/** Learns from attempts' reports how long a job's steps take, and how fast each worker computes. */
public final class ProgressTracker {
  private static final int SPEED_WINDOWS_PER_TASK = 8;

  /** A heartbeat shows the progress of up to this long ago. */
  private static final double REPORT_LAG_MILLIS = 150;

  /** A reducer that lacks more than this part of the available outputs has work of its own. */
  private static final double BACKLOG_FRACTION = 0.2;

  private final LogicalClock clock;
  private final Cluster cluster;
  private final HostEstimator estimator;
  private final TaskGraph graph;

  public ProgressTracker(
      LogicalClock clock, Cluster cluster, HostEstimator estimator, TaskGraph graph) {
    this.clock = clock;
    this.cluster = cluster;
    this.estimator = estimator;
    this.graph = graph;
  }

  /**
   * Records a running attempt's heartbeat.
   *
   * @param hasSlowSource whether some of the job's map output is on a slow or silent worker
   */
  public void onProgress(Attempt attempt, AttemptProgress report, boolean hasSlowSource) {
    long nowMillis = clock.getActiveMillis();
    ProgressMeter meter = attempt.getProgress();
    boolean hasFetched =
        report.getPhase() == AttemptPhase.REDUCING || report.getPhase() == AttemptPhase.FINISHING;
    boolean isWaiting =
        attempt.isFetching() && !hasFetched && isWaitingForOthers(attempt, report, hasSlowSource);
    boolean isMeasured =
        meter.recordProgress(
            report,
            isWaiting,
            attempt.getJob().getMaps().getTaskCount(),
            attempt.getStepDurations().getTypicalMillis() / SPEED_WINDOWS_PER_TASK,
            nowMillis);
    if (attempt.isFetching() && hasFetched) {
      finishFetchStep(attempt, meter.getSizeBytes(), nowMillis);
    }
    Stage stage = attempt.getStage();
    // The last few attempts of a stage are its slowest, and must not become their own standard.
    boolean isAmongLast =
        stage.getWinners().getWinnerCount() > 0 && stage.isInTail(cluster.getSlotCount());
    boolean isRepresentative =
        isMeasured
            && !isAmongLast
            && attempt.getOutputHosts().stream().allMatch(host -> host.getWriteSpeed() == 1)
            && !attempt.getWorker().isSuspect()
            && !attempt.isStraggling();
    if (isRepresentative) {
      attempt
          .getStepDurations()
          .addProjection(meter.projectStepMillis(nowMillis), attempt.getSizeBytes());
    }
    // A reducer also waits for the disks that store its output, which its reports do not show.
    if (attempt.getStage().isMap() && !attempt.isAdopted() && meter.getFraction() > 0) {
      double computeMillis = (double) (meter.getStepMillis(nowMillis) - meter.getBlockedMillis());
      measureWorker(
          attempt, attempt.getSizeBytes(), meter.getFraction(), computeMillis - REPORT_LAG_MILLIS);
      if (isRepresentative) {
        attempt
            .getStage()
            .getComputeDurations()
            .addProjection(computeMillis / meter.getFraction(), attempt.getSizeBytes());
      }
    }
  }

  /** Learns from a running attempt that has just reported success. */
  public void onSuccess(Attempt attempt, AttemptEnded ended) {
    long nowMillis = clock.getActiveMillis();
    Stage stage = attempt.getStage();
    AttemptResult result = ended.getResult();
    long sizeBytes = attempt.getTask().getInputBytes();
    long durationMillis =
        attempt.isAdopted()
            ? ended.getElapsedMillis()
            : attempt.getProgress().getStepMillis(nowMillis);
    if (!stage.isMap()) {
      sizeBytes =
          attempt
              .getJob()
              .getLedger()
              .estimateStoredBytes(result.getReduce().getConsumed().getByteCount());
      durationMillis =
          ended.getElapsedMillis()
              - Duration.ofNanos(
                      result.getPhaseNanosOrDefault("startup", 0)
                          + result.getPhaseNanosOrDefault("fetch", 0))
                  .toMillis();
      if (attempt.isFetching()) {
        finishFetchStep(attempt, sizeBytes, nowMillis - durationMillis);
      }
    }
    long computeMillis = durationMillis - Duration.ofNanos(ended.getBlockedNanos()).toMillis();
    if (stage.isMap()) {
      measureWorker(attempt, sizeBytes, 1, (double) computeMillis);
    }
    if (!attempt.getWorker().isSuspect() || stage.getDurations().getTypicalMillis() == 0) {
      stage.getDurations().addFinishedStep(durationMillis, sizeBytes, attempt.isCold());
      stage.getComputeDurations().addFinishedStep(computeMillis, sizeBytes, attempt.isCold());
    }
    attempt.getJobWorker().recordSuccess(stage, nowMillis);
  }

  /** Counts what an attempt has read, whatever its outcome. */
  public void countReads(Attempt attempt, AttemptEnded ended) {
    for (TransferTotal total : ended.getTransfersList()) {
      if (total.getKind() == TransferKind.BLOCK_READ) {
        Host host = cluster.findHost(total.getPeerHost());
        boolean isLocal = attempt.getWorker().getHost().equals(host);
        String name = host == null ? total.getPeerHost() : host.getName();
        attempt.getJob().getTally().countRead(name, isLocal, total.getByteCount());
        graph.getTally().countRead(name, isLocal, total.getByteCount());
      }
    }
  }

  private static boolean isWaitingForOthers(
      Attempt reducer, AttemptProgress report, boolean hasSlowSource) {
    Job job = reducer.getJob();
    int backlog =
        job.getAvailableOutputCount() - job.getReplacingOutputCount() - report.getFetchedMapCount();
    return backlog <= BACKLOG_FRACTION * job.getAvailableOutputCount()
        && (job.countAwaitedMaps() > 0 || hasSlowSource);
  }

  private void measureWorker(
      Attempt attempt, long sizeBytes, double fraction, double computeMillis) {
    double typicalMillis =
        attempt.getStage().getComputeDurations().estimateMillis(sizeBytes, attempt.isCold());
    if (typicalMillis > 0 && computeMillis > 0) {
      estimator.recordComputation(attempt.getWorker(), fraction * typicalMillis, computeMillis);
    }
  }

  private void finishFetchStep(Attempt reducer, long sizeBytes, long endMillis) {
    if (!reducer.isAdopted() && !reducer.getWorker().isSuspect()) {
      reducer
          .getJob()
          .getFetchDurations()
          .addFinishedStep(
              reducer.getProgress().getStepMillis(endMillis), sizeBytes, reducer.isCold());
    }
    reducer.getProgress().startStep(endMillis);
    graph.setFetching(reducer, false);
  }
}
