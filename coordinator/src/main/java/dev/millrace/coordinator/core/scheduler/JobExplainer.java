package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.PartitionSkew;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.TaskCounts;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.TaskKind;
import java.util.Collections;
import java.util.Locale;

/** Estimates a job's progress and says what it is waiting for. */
final class JobExplainer {
  /** The maps' part of the progress figure of a job that has reducers. */
  private static final double MAP_PROGRESS_WEIGHT = 0.7;

  private JobExplainer() {}

  static JobActivity describeJob(Job job, WorkerPool workers, long nowMillis) {
    double mapWeight = job.maps.feedsReducers ? MAP_PROGRESS_WEIGHT : 1;
    double progress =
        mapWeight * computeFinishedFraction(job.maps)
            + (1 - mapWeight) * computeFinishedFraction(job.reduces);
    return new JobActivity(
        countTasks(job.maps),
        countTasks(job.reduces),
        progress,
        RemainingTime.estimateForJob(job, workers.getSlotCount(), nowMillis),
        explainWait(job, workers, nowMillis),
        job.tally.toView(),
        job.timeline.listRecentFailures());
  }

  private static TaskCounts countTasks(Stage stage) {
    return new TaskCounts(stage.tasks.size(), stage.running.size(), stage.durableWinnerCount);
  }

  private static double computeFinishedFraction(Stage stage) {
    return stage.tasks.isEmpty()
        ? 1
        : Math.min(
            1,
            (stage.winners.getWinnerCount() + estimateRunningProgress(stage)) / stage.tasks.size());
  }

  /** Returns the work that running attempts have done, in tasks, from a sample of the oldest. */
  static double estimateRunningProgress(Stage stage) {
    return stage.running.stream()
        .limit(BoundedScan.LIMIT)
        .filter(attempt -> attempt.reason != AttemptReason.BACKUP)
        .mapToDouble(
            attempt ->
                attempt.progress == null
                    ? 0
                    : switch (attempt.progress.getPhase()) {
                      case MAPPING, REDUCING -> attempt.progress.getFraction();
                      case FINISHING -> 1;
                      case STARTING, FETCHING, UNRECOGNIZED -> 0;
                    })
        .sum();
  }

  private static String explainWait(Job job, WorkerPool workers, long nowMillis) {
    if (workers.getWorkerCount() == 0) {
      return "workers: none is connected";
    }
    if (job.hold != Job.Hold.NONE) {
      return "workers to register with the new leading coordinator";
    }
    if (job.infrastructureFailure != null) {
      boolean isStorage = job.infrastructureFailure.getCause() == FailureCause.STORAGE_UNAVAILABLE;
      return (isStorage ? "storage, which is unavailable: " : "a retry after a worker fault: ")
          + job.infrastructureFailure.getMessage().lines().findFirst().orElse("");
    }
    if (job.unsharedWorkerCount == workers.getWorkerCount()) {
      return "a worker that shares the job's file: paths";
    }
    Stage runnable = job.findRunnableStage();
    if (runnable != null && job.countRunningAttempts() == 0) {
      return explainIdleJob(runnable, workers);
    }
    if (job.maps.feedsReducers && job.maps.winners.isComplete() && !job.maps.running.isEmpty()) {
      return job.countAwaitedMaps() + " lost or slow map output(s) to be recomputed";
    }
    Stage stage = job.maps.winners.isComplete() ? job.reduces : job.maps;
    if (stage.pending.size() > stage.backedUpTasks.size()) {
      return "more slots: " + describeBacklog(stage, workers);
    }
    return stage.running.isEmpty()
        ? "the output to be published"
        : stage.running.size()
            + " running attempt(s); "
            + describeAttempt(stage.running.getFirst(), nowMillis);
  }

  private static String explainIdleJob(Stage runnable, WorkerPool workers) {
    if (workers.getHealthyCount() == 0) {
      return "workers: all are draining or suspect";
    }
    long failedCount = runnable.job.tally.toView().failed();
    return failedCount > 0 && !workers.idle.getHosts().isEmpty()
        ? "the retry delay after " + failedCount + " failed attempt(s)"
        : "a free slot: " + describeBacklog(runnable, workers);
  }

  private static String describeBacklog(Stage stage, WorkerPool workers) {
    return stage.pending.size()
        + (stage.kind == TaskKind.MAP ? " map(s)" : " reduce(s)")
        + " queued, and the job holds "
        + Math.min(stage.job.countRunningAttempts(), workers.getSlotCount())
        + " of "
        + workers.getSlotCount()
        + " slots";
  }

  private static String describeAttempt(Attempt attempt, long nowMillis) {
    String description =
        "the oldest is "
            + attempt.task.toString().toLowerCase(Locale.ROOT)
            + " on worker "
            + attempt.worker.id
            + " ("
            + (nowMillis - attempt.startMillis) / 1000
            + " s)";
    if (attempt.worker.silent) {
      return description + ", whose heartbeats have stopped";
    }
    if (attempt.failingSources != null) {
      return description
          + ", which has failed to fetch from worker "
          + Collections.min(attempt.failingSources.keySet());
    }
    if (attempt.straggling) {
      return description + ", which is slower than its peers";
    }
    Job job = attempt.job;
    if (attempt.task.stage.kind == TaskKind.REDUCE
        && attempt.progress != null
        && PartitionSkew.isSkewed(
            attempt.progress.getSizeBytes(),
            job.ledger.getStoredShuffleBytes(),
            job.reduces.tasks.size())) {
      return description
          + ", whose partition is skewed: it has "
          + attempt.progress.getSizeBytes()
          + " of the job's "
          + job.ledger.getStoredShuffleBytes()
          + " shuffled bytes";
    }
    return description;
  }
}
