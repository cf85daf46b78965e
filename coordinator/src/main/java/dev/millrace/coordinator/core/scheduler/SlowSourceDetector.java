package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.SourceWait;

/** Finds workers that hold up reducers by serving slowly, and reruns their maps elsewhere. */
final class SlowSourceDetector {
  private static final long MIN_WAIT_MILLIS = 750;
  private static final int QUORUM = 2;
  private static final int MAX_REQUIRED_VOTES = 30;
  private static final int MAX_RELOCATIONS = 2;

  /** The fetches go on during a rerun, so a rerun that loses the race delays the job little. */
  private static final double RERUN_COST_FRACTION = 0.5;

  /** A reducer that lacks more than this part of the available outputs has work of its own. */
  private static final double BACKLOG_FRACTION = 0.2;

  /**
   * A request this much slower than all of its reducer's requests together is the source's fault.
   */
  private static final double OUTLIER_RATE_FACTOR = 50;

  /** At most this part of a job's maps is ever recomputed for speed, but always one worker's. */
  private static final double MAX_RERUN_FRACTION = 0.2;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final LivenessMonitor liveness;
  private final OutputTracker outputs;

  SlowSourceDetector(
      LogicalClock clock, WorkerPool workers, LivenessMonitor liveness, OutputTracker outputs) {
    this.liveness = liveness;
    this.clock = clock;
    this.workers = workers;
    this.outputs = outputs;
  }

  /**
   * Judges the sources in a heartbeat of a fetching reducer. Returns whether it waits only for
   * unfinished maps, or for sources that others also find slow.
   */
  boolean judgeFetch(Attempt reducer, AttemptProgress report) {
    Job job = reducer.job;
    long fetchMillis = reducer.computeStepMillis(clock.getActiveMillis());
    long minWaitMillis =
        Math.max(MIN_WAIT_MILLIS, reducer.computeSignificantWaitMillis(clock.getActiveMillis()));
    int backlog = job.availableOutputCount - job.relocatingCount - report.getFetchedMapCount();
    boolean hasBacklog = backlog > BACKLOG_FRACTION * job.availableOutputCount;
    boolean blocked = !hasBacklog && job.countAwaitedMaps() > 0;
    if (!job.hasBackupsEnabled() || reducer.worker.problem != null) {
      return blocked;
    }
    double totalRate = (double) report.getProcessedBytes() / (double) Math.max(1, fetchMillis);
    for (SourceWait wait : report.getSourceWaitsList()) {
      Worker source = workers.findById(wait.getWorkerId());
      Participant holder = source == null ? null : job.participants.get(source);
      if (holder == null || holder.outputs.isEmpty() || wait.getElapsedMillis() < minWaitMillis) {
        continue;
      }
      boolean isLast = !hasBacklog || backlog < 2 * holder.outputs.size();
      boolean isOutlier =
          OUTLIER_RATE_FACTOR * (double) wait.getReceivedBytes() / wait.getElapsedMillis()
              < totalRate;
      if ((isLast || isOutlier) && blameSource(reducer, holder, wait)) {
        blocked |= isLast;
      }
    }
    return blocked;
  }

  /** Starts to recompute a worker's outputs elsewhere. */
  void relocateOutputs(Participant holder) {
    Job job = holder.job;
    if (workers.getHealthyCount() == 0
        || (liveness.isMassSilence() && !liveness.isSilentOutlier(holder.worker))
        || job.ledger.hasNondeterministicMaps()
        || holder.worker.equals(job.anchor)
        || job.speculativeRerunCount > MAX_RERUN_FRACTION * job.maps.tasks.size()) {
      return;
    }
    for (Attempt output : holder.outputs) {
      // The limit ends the search for an output that is slow to fetch wherever it is.
      if (!output.task.relocating
          && !output.task.anchored
          && output.task.relocationCount < MAX_RELOCATIONS) {
        output.task.relocationCount++;
        output.task.avoidWorker(holder.worker);
        job.speculativeRerunCount++;
        outputs.startRelocation(output.task, AttemptReason.SLOW_SOURCE);
      }
    }
  }

  /** Counts a complaint, and returns whether other evidence supports it. */
  private boolean blameSource(Attempt reducer, Participant holder, SourceWait wait) {
    int reporterCount =
        holder.worker.slowFetchReporters.addReport(reducer.worker, clock.getActiveMillis());
    if (reporterCount < Math.min(QUORUM, reducer.job.reduces.tasks.size())
        && !holder.worker.isSuspect()) {
      return false;
    }
    // A rerun may displace reducers, which lose their fetch and then repeat it.
    long nowMillis = clock.getActiveMillis();
    double costMillis =
        RERUN_COST_FRACTION * estimateRerunMillis(holder)
            + 2.0 * (double) reducer.projectFetchMillis(nowMillis);
    int requiredVotes =
        Math.clamp(
            reducer.job.locations.getSubscriberCount() / 5,
            Math.min(QUORUM, reducer.job.locations.getSubscriberCount()),
            MAX_REQUIRED_VOTES);
    if (estimateRemainingMillis(holder, wait) > costMillis
        && holder.worker.rerunVoters.addReport(reducer.worker, nowMillis) >= requiredVotes
        && workers.reportSlowness(holder, Worker.Problem.SLOW_SHUFFLE)) {
      relocateOutputs(holder);
    }
    return true;
  }

  private static double estimateRemainingMillis(Participant holder, SourceWait wait) {
    if (wait.getReceivedBytes() == 0) {
      return wait.getElapsedMillis();
    }
    double expectedBytes = (double) holder.storedBytes / holder.job.reduces.tasks.size();
    return wait.getElapsedMillis() * (expectedBytes / (double) wait.getReceivedBytes() - 1);
  }

  private double estimateRerunMillis(Participant holder) {
    return (double) holder.job.maps.durations.getTypicalMillis()
        * Math.ceilDiv(
            holder.outputs.size(), Math.max(1, workers.getSlotCount() - holder.worker.slotCount));
  }
}
