package dev.millrace.coordinator.core.cluster;

/**
 * A reason to avoid a worker, as opposed to measured slowness. Each applies to the scope whose
 * {@link AvoidanceRecord} holds it, for a period that doubles with each repetition.
 */
public enum Fault {
  /** For a job, which does not use the worker, and for the cluster, which prefers others. */
  UNREACHABLE(20_000, Long.MAX_VALUE / 4, "fetches between it and other workers fail"),

  // For the cluster.
  LOCAL_FAILURE(60_000, 60_000, "its disk, executor or access to storage failed"),
  INTERMITTENT(15_000, 15_000, "its heartbeats have stopped repeatedly"),

  // For a job, until an attempt succeeds on the worker.
  BACKOFF(50, 3_000, "its latest attempt failed"),
  EXCLUDED(5_000, 40_000, "it lacks the job's paths, or cannot start an executor"),

  /** For a stage, until an attempt succeeds on the worker. */
  BROKEN(1_000, 60_000, "it fails tasks that succeed on other workers"),

  /** For a task, and for its stage until an attempt succeeds on the worker. */
  TASK_FAILURE(0, 0, "the task or the machine has failed"),

  /** For a task, which merely prefers other workers. */
  DELAY(0, 0, "it has delayed the task");

  final long minPeriodMillis;
  final long maxPeriodMillis;
  private final String description;

  Fault(long minPeriodMillis, long maxPeriodMillis, String description) {
    this.minPeriodMillis = minPeriodMillis;
    this.maxPeriodMillis = maxPeriodMillis;
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
