package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Worker;

/** The state of one job on one worker. It exists once the worker has been sent DefineJob. */
public final class JobWorker {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 3_000;
  private static final int MAX_BACKOFF_DOUBLINGS = 10;

  private static final long MIN_EXCLUSION_MILLIS = 5_000;
  private static final long MAX_EXCLUSION_MILLIS = 40_000;

  private final Job job;
  private final Worker worker;

  // Both are indexed by the number of the task kind.
  private final int[] assignmentCounts = new int[2];
  private final int[] finishedCounts = new int[2];

  /** The job's attempts that failed here since the last one that succeeded. */
  private int consecutiveFailureCount;

  private long backoffUntilMillis;

  /**
   * The worker does not share the job's paths, or cannot start any executor. Either may be
   * temporary, so the job tries it again after this time. It is 0 unless the worker is excluded.
   */
  private long exclusionMillis;

  private long exclusionStartMillis;

  JobWorker(Job job, Worker worker) {
    this.job = job;
    this.worker = worker;
  }

  public Job getJob() {
    return job;
  }

  public Worker getWorker() {
    return worker;
  }

  public int countAssignments(Stage stage) {
    return assignmentCounts[stage.getKind().getNumber()];
  }

  /** Returns the slots that one attempt takes. */
  public int getSlotsPerAttempt() {
    return job.countSlots(worker);
  }

  public int getConsecutiveFailureCount() {
    return consecutiveFailureCount;
  }

  public boolean isExcluded() {
    return exclusionMillis > 0;
  }

  /** Returns whether {@code assignment} can still show that the exclusion's cause has ended. */
  public boolean isRetryingExclusion(Assignment assignment) {
    return isExcluded() && assignment.getStartMillis() > exclusionStartMillis;
  }

  public int countFinishedAttempts(Stage stage) {
    return finishedCounts[stage.getKind().getNumber()];
  }

  public boolean acceptsAttempts(long nowMillis) {
    return exclusionStartMillis + exclusionMillis <= nowMillis && backoffUntilMillis <= nowMillis;
  }

  /** Backs off, so that a crash loop leaves the slots to other jobs. */
  public void recordFailure(long nowMillis) {
    worker.countFailure();
    int doublings = Math.min(consecutiveFailureCount++, MAX_BACKOFF_DOUBLINGS);
    backoffUntilMillis = nowMillis + Math.min(MIN_BACKOFF_MILLIS << doublings, MAX_BACKOFF_MILLIS);
  }

  public void markExcluded(long nowMillis) {
    if (nowMillis >= exclusionStartMillis + exclusionMillis) {
      exclusionMillis = Math.clamp(2 * exclusionMillis, MIN_EXCLUSION_MILLIS, MAX_EXCLUSION_MILLIS);
    }
    exclusionStartMillis = nowMillis;
  }

  void recordSuccess(Stage stage, long nowMillis) {
    worker.countSuccess();
    job.recordSuccess(this, nowMillis);
    consecutiveFailureCount = 0;
    exclusionMillis = 0;
    finishedCounts[stage.getKind().getNumber()]++;
  }

  void addAssignments(Stage stage, int count) {
    assignmentCounts[stage.getKind().getNumber()] += count;
    stage.addAssignments(count);
    job.addHeldSlots(count * getSlotsPerAttempt());
  }
}
