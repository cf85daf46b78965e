package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.FetchFailed;
import java.util.HashMap;
import java.util.List;

/**
 * Decides from failed fetches whether the source or the reducer is at fault.
 *
 * <p>The maps of a source that several workers cannot reach rerun together. A reducer that is stuck
 * alone is moved, and if that does not help, the source's maps rerun. Tasks that keep being
 * escalated gather on one worker, the job's anchor, so a job finishes even when no two workers can
 * reach each other.
 *
 * <p>An overloaded cluster also fails fetches, and every reaction adds load. So a failure counts
 * only if it is long relative to the reducer's whole fetch, only a reducer that receives nothing is
 * stuck, timeouts double as a job replaces sources, and an output stays until its rerun finishes.
 */
final class FetchFailureJudge {
  private static final int QUORUM = 3;
  private static final int MIN_QUORUM = 2;
  private static final long MIN_FAILURE_MILLIS = 900;
  private static final long MIN_STUCK_MILLIS = 3_500;
  private static final int MAX_REDUCER_MOVES = 2;
  private static final int MAX_UNANCHORED_RERUNS = 2;
  private static final long MIN_ANCHOR_MILLIS = 20_000;

  /** A reducer that fails on more sources than this, and on most workers, is not counted. */
  private static final int MAX_CREDIBLE_SOURCES = 2;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final OutputTracker outputs;
  private long reportCount;

  FetchFailureJudge(
      LogicalClock clock, WorkerPool workers, AttemptTracker attempts, OutputTracker outputs) {
    this.clock = clock;
    this.workers = workers;
    this.attempts = attempts;
    this.outputs = outputs;
  }

  long getReportCount() {
    return reportCount;
  }

  void onFetchFailed(Worker worker, FetchFailed report) {
    reportCount++;
    Attempt reducer = worker.findAttempt(report.getReporter());
    Worker source = workers.findById(report.getSourceWorkerId());
    if (reducer == null || source == null || !reducer.job.fetchingReducers.contains(reducer)) {
      return;
    }
    Job job = reducer.job;
    Participant holder = job.participants.get(source);
    if (holder == null || holder.outputs.stream().allMatch(output -> output.task.relocating)) {
      return;
    }
    long nowMillis = clock.getActiveMillis();
    if (reducer.failingSources == null) {
      reducer.failingSources = new HashMap<>();
    }
    ReportWindow ownReports =
        reducer.failingSources.computeIfAbsent(source.id, _ -> new ReportWindow());
    ownReports.addReport(worker, nowMillis);
    long failingMillis = ownReports.getDurationMillis(nowMillis);
    long stalledMillis = Math.min(failingMillis, nowMillis - reducer.getLastReceiptMillis());
    int timeoutFactor = job.computeFetchTimeoutFactor();
    String message = "Cannot fetch from worker " + source.id + ": " + report.getMessage();
    if (failingMillis
            >= timeoutFactor
                * Math.max(MIN_FAILURE_MILLIS, reducer.computeSignificantWaitMillis(nowMillis))
        && isConfirmedByQuorum(reducer, source)) {
      source.fetchFailureReporters.clear();
      replaceOutputs(holder, false, message);
    } else if (stalledMillis
        >= Math.max(timeoutFactor * MIN_STUCK_MILLIS, reducer.computeStepMillis(nowMillis) / 2)) {
      ownReports.clear();
      escalateStuckFetch(reducer, holder, message);
    }
  }

  private boolean isConfirmedByQuorum(Attempt reducer, Worker source) {
    Job job = reducer.job;
    boolean credible =
        reducer.worker.problem != Worker.Problem.CANNOT_FETCH
            && requireNonNull(reducer.failingSources).size()
                <= Math.max(MAX_CREDIBLE_SOURCES, workers.getWorkerCount() / 2);
    int quorum =
        Math.clamp(
            Math.min(job.locations.getSubscriberCount(), workers.getWorkerCount() - 1),
            MIN_QUORUM,
            QUORUM);
    return credible
        && !source.equals(job.anchor)
        && source.fetchFailureReporters.addReport(reducer.worker, clock.getActiveMillis()) >= quorum
        && workers.reportProblem(source, Worker.Problem.UNREACHABLE);
  }

  private void escalateStuckFetch(Attempt reducer, Participant holder, String message) {
    Job job = reducer.job;
    Task task = reducer.task;
    if (holder.worker.equals(reducer.worker)) {
      // It cannot reach its own shuffle server, so it is of no use as an anchor either.
      if (reducer.worker.equals(job.anchor)) {
        job.anchor = null;
      }
      replaceOutputs(holder, false, message);
    } else if (holder.worker.equals(job.anchor) && holder.worker.isUsable()) {
      anchorTask(task);
      attempts.cancelAttempt(reducer, AttemptState.PREEMPTED, message);
    } else if (!task.anchored
        && task.fetchEscalationCount < Math.min(MAX_REDUCER_MOVES, workers.getWorkerCount() - 1)) {
      task.fetchEscalationCount++;
      task.avoidWorker(reducer.worker);
      if (requireNonNull(reducer.failingSources).size() > MAX_CREDIBLE_SOURCES) {
        workers.reportProblem(reducer.worker, Worker.Problem.CANNOT_FETCH);
      } else {
        task.fetchEscalationCount = MAX_REDUCER_MOVES; // If it fails again, the source is at fault.
      }
      attempts.cancelAttempt(reducer, AttemptState.PREEMPTED, message);
    } else {
      // The first time, the maps rerun in parallel on any other worker.
      boolean anchored =
          task.fetchEscalationCount++ > MAX_REDUCER_MOVES
              && holder.outputs.stream().anyMatch(output -> output.task.fetchEscalationCount > 0);
      if (anchored && (job.anchor == null || !job.anchor.isUsable())) {
        job.anchor = reducer.worker;
      }
      replaceOutputs(holder, anchored || task.anchored, message);
    }
  }

  private void replaceOutputs(Participant holder, boolean anchored, String message) {
    workers.reportProblem(holder.worker, Worker.Problem.UNREACHABLE);
    holder.job.replacedSourceCount++;
    for (Attempt output : List.copyOf(holder.outputs)) {
      Task map = output.task;
      if (++map.fetchEscalationCount > MAX_UNANCHORED_RERUNS || anchored) {
        anchorTask(map);
      }
      map.avoidWorker(holder.worker);
      if (holder.job.ledger.hasNondeterministicMaps()) {
        outputs.loseOutput(output, message); // A different version is accepted only for a lost one.
      } else if (!outputs.trySwitchToCopy(map) && !map.relocating) {
        output.message = message;
        outputs.startRelocation(map, AttemptReason.RERUN);
      }
    }
  }

  /** The anchor binds for periods that double, so a healed network is soon used again. */
  private void anchorTask(Task task) {
    Job job = task.stage.job;
    task.anchored = true;
    if (clock.getActiveMillis() >= job.anchorExpiryMillis) {
      job.anchorPeriodMillis = Math.max(MIN_ANCHOR_MILLIS, 2 * job.anchorPeriodMillis);
      job.anchorExpiryMillis = clock.getActiveMillis() + job.anchorPeriodMillis;
    }
  }
}
