package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Fault;
import dev.millrace.coordinator.core.cluster.Worker;

/** The state of one job on one worker. It exists once the worker has been sent DefineJob. */
public final class JobWorker {
  private final Job job;
  private final Worker worker;

  // All are indexed by the number of the task kind.
  private final int[] assignmentCounts = new int[2];
  private final int[] finishedCounts = new int[2];
  private final long[] successStartMillis = {-1, -1};

  /** A decaying sum of the time for which its maps have computed beyond the job's median. */
  private double computeDelayMillis;

  /** Whether its latest map ran in an executor that could also hold waiting reducers. */
  private boolean hasSharedExecutor;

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
    return job.getAvoidances().countFaults(Fault.BACKOFF, worker.getId());
  }

  public boolean isExcluded() {
    return job.getAvoidances().hasFault(Fault.EXCLUDED, worker);
  }

  public int countFinishedAttempts(Stage stage) {
    return finishedCounts[stage.getKind().getNumber()];
  }

  /**
   * Returns whether an attempt of {@code stage} that started at or after that time has succeeded.
   */
  public boolean hasSucceededSince(Stage stage, long startMillis) {
    return successStartMillis[stage.getKind().getNumber()] >= startMillis;
  }

  public boolean isSlowerThanMedian() {
    return computeDelayMillis > 0;
  }

  public boolean hasSharedExecutor() {
    return hasSharedExecutor;
  }

  void recordMap(double delayMillis, boolean isExecutorShared) {
    hasSharedExecutor = isExecutorShared;
    computeDelayMillis = 0.9 * computeDelayMillis + delayMillis;
  }

  void recordSuccess(Assignment assignment, long nowMillis) {
    worker.countSuccess();
    job.recordSuccess(this, nowMillis);
    int kind = assignment.getStage().getKind().getNumber();
    finishedCounts[kind]++;
    successStartMillis[kind] = Math.max(successStartMillis[kind], assignment.getStartMillis());
  }

  void addAssignments(Stage stage, int count) {
    assignmentCounts[stage.getKind().getNumber()] += count;
    stage.addAssignments(count);
    job.addHeldSlots(count * getSlotsPerAttempt());
  }
}
