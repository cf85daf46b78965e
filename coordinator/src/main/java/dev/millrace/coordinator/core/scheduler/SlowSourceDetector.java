package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.SourceWait;

/** Finds workers that hold up reducers by serving slowly, and reruns their maps elsewhere. */
final class SlowSourceDetector {
  private static final long MIN_WAIT_MILLIS = 750;
  private static final int QUORUM = 2;

  /** At most this part of a job's maps is recomputed at a time, but always one worker's. */
  private static final double MAX_RELOCATING_FRACTION = 0.2;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final OutputTracker outputs;

  SlowSourceDetector(LogicalClock clock, WorkerPool workers, OutputTracker outputs) {
    this.clock = clock;
    this.workers = workers;
    this.outputs = outputs;
  }

  /** Returns whether the reducer waits on a source that other reducers also find slow. */
  boolean judgeSources(Attempt reducer, AttemptProgress report) {
    Job job = reducer.job;
    // A reducer that has fetched little so far may be the slow party, or the network may be full.
    if (reducer.worker.problem != null
        || 2 * report.getFetchedMapCount() < job.availableOutputCount) {
      return false;
    }
    boolean blamed = false;
    for (SourceWait wait : report.getSourceWaitsList()) {
      Worker source = workers.findById(wait.getWorkerId());
      Participant holder = source == null ? null : job.participants.get(source);
      if (holder == null || holder.outputs.isEmpty() || wait.getElapsedMillis() < MIN_WAIT_MILLIS) {
        continue;
      }
      int reporterCount =
          holder.worker.slowFetchReporters.addReport(reducer.worker, clock.getActiveMillis());
      if (reporterCount >= Math.min(QUORUM, job.reduces.tasks.size())
          || holder.worker.isSuspect()) {
        blamed = true;
        if (estimateRemainingMillis(holder, wait) > estimateRerunMillis(holder)
            && relocateOutputs(holder)) {
          workers.reportProblem(holder.worker, Worker.Problem.SLOW_SOURCE);
        }
      }
    }
    return blamed;
  }

  /** Starts to recompute a worker's outputs elsewhere, and returns whether it started any. */
  boolean relocateOutputs(Participant holder) {
    Job job = holder.job;
    int otherHealthyCount = workers.getHealthyCount() - (holder.worker.isHealthy() ? 1 : 0);
    if (otherHealthyCount == 0
        || job.ledger.hasNondeterministicMaps()
        || holder.worker.equals(job.anchor)
        || job.relocatingCount > MAX_RELOCATING_FRACTION * job.maps.tasks.size()) {
      return false;
    }
    boolean started = false;
    for (Attempt output : holder.outputs) {
      // An output that is slow to fetch in its second location too would be slow in any.
      if (!output.task.relocating
          && (output.reason != AttemptReason.SLOW_SOURCE || holder.worker.silent)) {
        output.task.avoidWorker(holder.worker);
        outputs.startRelocation(output.task);
        started = true;
      }
    }
    return started;
  }

  private static double estimateRemainingMillis(Participant holder, SourceWait wait) {
    double expectedBytes = (double) holder.storedBytes / holder.job.reduces.tasks.size();
    if (wait.getReceivedBytes() == 0) {
      return wait.getElapsedMillis();
    }
    return wait.getElapsedMillis() * (expectedBytes / (double) wait.getReceivedBytes() - 1);
  }

  private double estimateRerunMillis(Participant holder) {
    return (double) holder.job.maps.durations.getTypicalMillis()
        * Math.ceilDiv(
            holder.outputs.size(), Math.max(1, workers.getSlotCount() - holder.worker.slotCount));
  }
}
