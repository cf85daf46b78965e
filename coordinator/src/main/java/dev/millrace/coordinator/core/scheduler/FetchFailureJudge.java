package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.FetchFailed;
import java.util.HashMap;
import java.util.List;

/**
 * Decides from failed fetches whether the source or the reducer is at fault.
 *
 * <p>A source that several workers cannot reach loses all of its outputs at once. A reducer that is
 * stuck alone is moved, and if that does not help, the source's maps rerun beside it. Tasks that
 * keep being escalated gather on one worker, the job's anchor, so a job finishes even when no two
 * workers can reach each other.
 */
final class FetchFailureJudge {
  private static final int QUORUM = 3;
  private static final int MIN_QUORUM = 2;
  private static final long QUORUM_DURATION_MILLIS = 900;
  private static final long STUCK_TIMEOUT_MILLIS = 3_500;
  private static final int MAX_REDUCER_MOVES = 2;
  private static final int MAX_UNANCHORED_RERUNS = 2;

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
    Participant holder = reducer.job.participants.get(source);
    if (holder == null || holder.outputs.isEmpty()) {
      return;
    }
    long nowMillis = clock.getActiveMillis();
    if (reducer.failingSources == null) {
      reducer.failingSources = new HashMap<>();
    }
    BlameWindow ownReports =
        reducer.failingSources.computeIfAbsent(source.id, _ -> new BlameWindow());
    ownReports.addReport(worker, nowMillis);
    boolean credible =
        worker.problem != Worker.Problem.CANNOT_FETCH
            && reducer.failingSources.size()
                <= Math.max(MAX_CREDIBLE_SOURCES, workers.getWorkerCount() / 2);
    // A single reset is not evidence: only a failure that outlasts the reducer's retries counts.
    boolean persistent = ownReports.getDurationMillis(nowMillis) >= QUORUM_DURATION_MILLIS;
    String message = "Cannot fetch from worker " + source.id + ": " + report.getMessage();
    if (credible
        && persistent
        && !source.equals(reducer.job.anchor)
        && source.fetchFailureReporters.addReport(worker, nowMillis)
            >= computeQuorum(reducer.job)) {
      discardSource(source, message);
    } else if (ownReports.getDurationMillis(nowMillis) >= STUCK_TIMEOUT_MILLIS) {
      ownReports.clear();
      escalateStuckFetch(reducer, holder, message);
    }
  }

  private int computeQuorum(Job job) {
    return Math.clamp(
        Math.min(job.locations.getSubscriberCount(), workers.getWorkerCount() - 1),
        MIN_QUORUM,
        QUORUM);
  }

  private void discardSource(Worker source, String message) {
    workers.reportProblem(source, Worker.Problem.UNREACHABLE);
    source.fetchFailureReporters.clear();
    for (Participant holder : source.participants) {
      if (!source.equals(holder.job.anchor)) {
        discardOutputs(holder, false, message);
      }
    }
  }

  private void escalateStuckFetch(Attempt reducer, Participant holder, String message) {
    Job job = reducer.job;
    Task task = reducer.task;
    if (holder.worker.equals(reducer.worker)) {
      // It cannot reach its own shuffle server, so it is of no use as an anchor either.
      if (reducer.worker.equals(job.anchor)) {
        job.anchor = null;
      }
      discardSource(holder.worker, message);
    } else if (holder.worker.equals(job.anchor) && holder.worker.isUsable()) {
      task.anchored = true;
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
      if (job.anchor == null || !job.anchor.isUsable()) {
        job.anchor = reducer.worker;
      }
      workers.reportProblem(holder.worker, Worker.Problem.UNREACHABLE);
      // The first time, the maps rerun in parallel on any other worker.
      discardOutputs(holder, task.fetchEscalationCount++ > MAX_REDUCER_MOVES, message);
    }
  }

  private void discardOutputs(Participant holder, boolean anchored, String message) {
    for (Attempt output : List.copyOf(holder.outputs)) {
      Task map = output.task;
      map.fetchEscalationCount++;
      map.anchored |= anchored || map.fetchEscalationCount > MAX_UNANCHORED_RERUNS;
      map.avoidWorker(holder.worker);
      outputs.loseOutput(output, message);
    }
  }
}
