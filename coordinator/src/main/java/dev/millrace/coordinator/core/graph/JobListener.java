package dev.millrace.coordinator.core.graph;

/** Receives what the scheduler learns about one job. A method may remove the job. */
public interface JobListener {
  /** Every task has a winner, whose record may not be durable yet. */
  void onTasksComplete();

  /** The job cannot succeed. */
  void onFailure(String message);

  /** Scheduling this job threw {@code cause}, which fails this job and no other. */
  void onInternalError(RuntimeException cause);

  /** A worker found a map's {@code file:} input changed, or does not share the file system. */
  void onInputMismatch(int mapIndex);

  /** An attempt failed in a way that a deleted staging directory would explain. */
  void onStagingUnreachable();

  /** The job has reached a step of its time breakdown. */
  void onMilestone(String name);
}
