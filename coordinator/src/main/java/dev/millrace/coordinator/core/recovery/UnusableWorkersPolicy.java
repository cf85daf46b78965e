package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.AvoidanceRecord;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Fault;
import dev.millrace.coordinator.core.cluster.Stopwatch;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.stream.Stream;

/** Fails a job for which every worker lacks the paths, an executor or the memory. */
public final class UnusableWorkersPolicy {
  // How long a job waits for a worker that shares its paths. The second applies if one has run a
  // task, or may be restarting.
  private static final long UNSHARED_TIMEOUT_MILLIS = 3_000;
  private static final long UNSHARED_AFTER_PROGRESS_TIMEOUT_MILLIS = 120_000;

  /** How long a job waits for a worker with enough memory. */
  private static final long OVERSIZED_TIMEOUT_MILLIS = 10_000;

  private final class JobFailures {
    private String unsharedMessage = "";

    /** A worker that has restarted during the job may still be mounting its file systems. */
    private boolean hasSeenAbsentWorker;

    /** Runs while every worker is known to lack the job's paths. */
    private final Stopwatch unsharedWait = new Stopwatch(clock);

    /** Runs while no worker has been seen to hold the job's task memory. */
    private final Stopwatch oversizedWait = new Stopwatch(clock);
  }

  private final LogicalClock clock;
  private final Cluster cluster;
  private final Attachable.Key<JobFailures> failuresKey = new Attachable.Key<>(JobFailures::new);

  public UnusableWorkersPolicy(LogicalClock clock, Cluster cluster) {
    this.clock = clock;
    this.cluster = cluster;
  }

  public void addSubmittedJob(Job job) {
    job.getAttachment(failuresKey).oversizedWait.setRunning(cluster.getWorkerCount() == 0);
  }

  /** Fails a job that has excluded every connected worker for some time. */
  public void checkPathsShared(Job job) {
    JobFailures failures = job.getAttachment(failuresKey);
    failures.hasSeenAbsentWorker |=
        cluster.getAbsentWorkers().stream().anyMatch(worker -> !worker.isConnected());
    failures.unsharedWait.setRunning(
        job.excludesAllWorkers(cluster)
            && !job.getLedger().isComplete()
            && !job.getListener().isStagingUnavailable());
    long elapsedMillis = failures.unsharedWait.getElapsedMillis();
    if (elapsedMillis > UNSHARED_TIMEOUT_MILLIS
        && (elapsedMillis > UNSHARED_AFTER_PROGRESS_TIMEOUT_MILLIS
            || !(job.hasResult()
                || failures.hasSeenAbsentWorker
                || cluster.expectsUnknownWorker()
                || job.getListener().mayPathsReturn()))
        && Stream.of(job.getMaps(), job.getReduces())
            .flatMap(stage -> stage.getRunning().stream())
            .noneMatch(UnusableWorkersPolicy::isRetryingExclusion)) {
      job.getListener().onFailure("No worker can run the job. " + failures.unsharedMessage);
    }
  }

  /** Fails a job that was admitted before any worker had registered, if none can hold a task. */
  public void checkTaskMemory(Job job) {
    Stopwatch wait = job.getAttachment(failuresKey).oversizedWait;
    if (!wait.isRunning()) {
      return;
    }
    String refusal = cluster.findMemoryRefusal(job.getLedger().getRequest());
    if (cluster.getWorkerCount() == 0) {
      wait.restart();
    } else if (refusal == null) {
      wait.setRunning(false);
    } else if (wait.getElapsedMillis() > OVERSIZED_TIMEOUT_MILLIS) {
      job.getListener().onFailure(refusal);
    }
  }

  void excludeWorker(Attempt attempt, String message) {
    attempt
        .getJob()
        .getAvoidances()
        .addFault(Fault.EXCLUDED, attempt.getWorker(), clock.getActiveMillis());
    attempt.getJob().getAttachment(failuresKey).unsharedMessage =
        "Worker " + attempt.getWorker().getId() + " reported: " + message;
  }

  /** Returns whether {@code attempt} can still show that the cause of an exclusion has ended. */
  private static boolean isRetryingExclusion(Attempt attempt) {
    AvoidanceRecord.Entry exclusion =
        attempt.getJob().getAvoidances().findEntry(Fault.EXCLUDED, attempt.getWorker().getId());
    return exclusion != null && attempt.getAssignment().getStartMillis() > exclusion.lastMillis();
  }
}
