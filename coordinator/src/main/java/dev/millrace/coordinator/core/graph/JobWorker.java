package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Worker;

/** The state of one job on one worker. It exists once the worker has been sent DefineJob. */
public final class JobWorker {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 3_000;
  private static final int MAX_BACKOFF_DOUBLINGS = 10;

  private final Job job;
  private final Worker worker;
  private int mapAssignmentCount;
  private int reduceAssignmentCount;
  private int finishedMapCount;
  private int finishedReduceCount;

  /** The job's attempts that failed here since the last one that succeeded. */
  private int consecutiveFailureCount;

  private long backoffUntilMillis;

  /** The worker does not share the job's paths, or cannot start any executor. */
  private boolean isExcluded;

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
    return stage.isMap() ? mapAssignmentCount : reduceAssignmentCount;
  }

  /** Returns the slots that one attempt takes. */
  public int getSlotsPerAttempt() {
    return worker.countSlots(job.getLedger().getRequest());
  }

  public int getConsecutiveFailureCount() {
    return consecutiveFailureCount;
  }

  public boolean isExcluded() {
    return isExcluded;
  }

  public int countFinishedAttempts(Stage stage) {
    return stage.isMap() ? finishedMapCount : finishedReduceCount;
  }

  public boolean acceptsAttempts(long nowMillis) {
    return !isExcluded && backoffUntilMillis <= nowMillis;
  }

  /** Backs off, so that a crash loop leaves the slots to other jobs. */
  public void recordFailure(long nowMillis) {
    worker.countFailure();
    int doublings = Math.min(consecutiveFailureCount++, MAX_BACKOFF_DOUBLINGS);
    backoffUntilMillis = nowMillis + Math.min(MIN_BACKOFF_MILLIS << doublings, MAX_BACKOFF_MILLIS);
  }

  public void exclude() {
    isExcluded = true;
  }

  void recordSuccess(Stage stage, long nowMillis) {
    worker.countSuccess();
    job.recordSuccess(this, nowMillis);
    consecutiveFailureCount = 0;
    if (stage.isMap()) {
      finishedMapCount++;
    } else {
      finishedReduceCount++;
    }
  }

  void addAssignments(Stage stage, int count) {
    mapAssignmentCount += stage.isMap() ? count : 0;
    reduceAssignmentCount += stage.isMap() ? 0 : count;
    stage.addAssignments(count);
    job.addHeldSlots(count * getSlotsPerAttempt());
  }
}
