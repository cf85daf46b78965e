package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.log.AttemptSpent;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.TaskKind;

/** Decides what a failed attempt costs its task, its worker and its job. */
final class RetryPolicy {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 3_000;
  private static final int MAX_BACKOFF_DOUBLINGS = 10;
  private static final int SUSPECT_STORAGE_FAILURES = 3;

  /**
   * A signal or a write to a job's file is not the task's fault, unless it follows the task around.
   */
  private static final int FREE_AMBIGUOUS_FAILURES = 8;

  // The same holds for worker faults, which must also outlast a temporary lack of disk space.
  private static final int FREE_WORKER_FAULTS = 50;
  private static final long FREE_WORKER_FAULT_MILLIS = 1_800_000;

  // How long a job waits for a worker that shares its paths, before and after one has run a task.
  private static final long UNSHARED_TIMEOUT_MILLIS = 3_000;
  private static final long UNSHARED_AFTER_PROGRESS_TIMEOUT_MILLIS = 120_000;

  private final Outbox outbox;
  private final LogicalClock clock;
  private final WorkerPool workers;
  private final AttemptTracker attempts;

  RetryPolicy(Outbox outbox, LogicalClock clock, WorkerPool workers, AttemptTracker attempts) {
    this.outbox = outbox;
    this.clock = clock;
    this.workers = workers;
    this.attempts = attempts;
  }

  /** Clears the back-off and the faults that a successful attempt disproves. */
  void onSuccess(Attempt attempt) {
    attempt.worker.succeededCount++;
    attempt.participant.consecutiveFailureCount = 0;
    attempt.job.infrastructureFailure = null;
    workers.clearProblem(attempt.worker, Worker.Problem.FAULTY);
  }

  /** Ends a running attempt that reported {@code failure}. This may end the job. */
  void onFailure(Attempt attempt, AttemptFailure failure) {
    Job job = attempt.job;
    String message = failure.getMessage();
    attempts.endAttempt(attempt, AttemptState.FAILED, failure.getCause() + ": " + message);
    job.timeline.addFailure(attempt);
    delayParticipant(attempt.participant);
    switch (failure.getCause()) {
      case USER_CODE, EXECUTOR_EXIT, MEMORY_LIMIT, SCRATCH_LIMIT, NO_PROGRESS, UNRECOGNIZED ->
          spendAttempt(attempt, message);
      case EXECUTOR_KILLED, ARTIFACT_MODIFIED -> {
        if (++attempt.task.ambiguousFailureCount > FREE_AMBIGUOUS_FAILURES) {
          spendAttempt(attempt, message);
        } else {
          attempt.task.avoidWorker(attempt.worker);
        }
      }
      case INVALID_JOB -> job.listener.onFailure(message);
      case INPUT_CHANGED -> onInputChanged(attempt, message);
      case PATH_NOT_SHARED -> {
        excludeParticipant(attempt.participant, message);
        job.listener.onStagingUnreachable();
      }
      case STORAGE_UNAVAILABLE -> {
        // The field is null if an attempt has succeeded elsewhere since the previous failure.
        if (job.infrastructureFailure == null
            && attempt.participant.consecutiveFailureCount >= SUSPECT_STORAGE_FAILURES) {
          workers.reportProblem(attempt.worker, Worker.Problem.FAULTY);
        }

        job.infrastructureFailure = failure;
        job.listener.onStagingUnreachable();
      }
      case WORKER_FAULT -> {
        job.infrastructureFailure = failure;
        workers.reportProblem(attempt.worker, Worker.Problem.FAULTY);
        countWorkerFault(attempt, message);
      }
      case CANCELLED -> {} // The worker is shutting down.
    }
  }

  /** Charges one attempt to the task's retry limit, and fails the job at the limit. */
  void spendAttempt(Attempt attempt, String message) {
    Task task = attempt.task;
    AttemptSpent previous = task.stage.winners.getSpentAttempts(task.index);
    int spentCount = previous.getSpentCount() + 1;
    if (spentCount >= attempt.job.ledger.getRequest().getMaxAttempts()) {
      attempt.job.listener.onFailure(
          task
              + " failed "
              + (spentCount == 1 ? "on" : spentCount + " times, last on")
              + " worker "
              + attempt.worker.id
              + ": "
              + message);
      return;
    }
    task.avoidWorker(attempt.worker);
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setAttemptSpent(
                previous.toBuilder().setAttempt(attempt.id).setSpentCount(spentCount)));
  }

  /** Records for the job's report that a map's rerun had a different digest. */
  void markNondeterministic(Attempt attempt) {
    AttemptSpent previous = attempt.task.stage.winners.getSpentAttempts(attempt.task.index);
    outbox.appendRecord(
        LogRecord.newBuilder()
            .setAttemptSpent(
                previous.toBuilder().setAttempt(attempt.id).setNondeterministic(true)));
  }

  /** Fails a job whose paths no connected worker has shared for some time. */
  void checkPathsShared(Job job) {
    long timeoutMillis =
        job.maps.winners.getWinnerCount() == 0
            ? UNSHARED_TIMEOUT_MILLIS
            : UNSHARED_AFTER_PROGRESS_TIMEOUT_MILLIS;
    if (job.unsharedWorkerCount == 0
        || job.unsharedWorkerCount < workers.getWorkerCount()
        || job.ledger.isComplete()) {
      job.possiblySharedMillis = clock.getActiveMillis();
    } else if (clock.getActiveMillis() - job.possiblySharedMillis > timeoutMillis) {
      job.listener.onFailure(
          "No worker shares the job's file: paths with the coordinator; use a shared mount or HDFS. "
              + job.unsharedMessage);
    }
  }

  private void countWorkerFault(Attempt attempt, String message) {
    Task task = attempt.task;
    if (task.workerFaultCount++ == 0) {
      task.firstWorkerFaultMillis = clock.getActiveMillis();
    }
    if (task.workerFaultCount > FREE_WORKER_FAULTS
        && clock.getActiveMillis() - task.firstWorkerFaultMillis > FREE_WORKER_FAULT_MILLIS) {
      spendAttempt(attempt, message);
    }
  }

  private void onInputChanged(Attempt attempt, String message) {
    Job job = attempt.job;
    if (attempt.task.stage.kind == TaskKind.MAP
        && job.ledger.getPlan().getSplits(attempt.task.index).getRangesList().stream()
            .anyMatch(range -> range.getUri().startsWith("file:"))) {
      excludeParticipant(attempt.participant, message);
      job.listener.onInputMismatch(attempt.task.index);
    } else {
      job.listener.onFailure(message);
    }
  }

  private static void excludeParticipant(Participant participant, String message) {
    if (!participant.pathsNotShared) {
      participant.pathsNotShared = true;
      participant.job.unsharedWorkerCount++;
      participant.job.unsharedMessage = "Worker " + participant.worker.id + " reported: " + message;
    }
  }

  /** Backs off for each job and worker, so that a crash loop leaves the slots to other jobs. */
  private void delayParticipant(Participant participant) {
    participant.worker.failedCount++;
    int doublings = Math.min(participant.consecutiveFailureCount++, MAX_BACKOFF_DOUBLINGS);
    participant.backoffUntilMillis =
        clock.getActiveMillis() + Math.min(MIN_BACKOFF_MILLIS << doublings, MAX_BACKOFF_MILLIS);
  }
}
