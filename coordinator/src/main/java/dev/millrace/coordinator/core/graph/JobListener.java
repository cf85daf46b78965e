package dev.millrace.coordinator.core.graph;

import java.util.function.BooleanSupplier;

/** Receives what the scheduler learns about one job. A method may remove the job. */
public interface JobListener {
  /** Every task has a winner, whose record may not be durable yet. */
  void onTasksComplete();

  /** The job cannot succeed. */
  void onFailure(String message);

  /**
   * Runs a computation for this job and returns its result. An exception fails this job and no
   * other, and gives false. A hang is blamed on this job.
   */
  boolean runIsolated(BooleanSupplier action);

  /** A worker found a map's {@code file:} input changed, or does not share the file system. */
  void onInputMismatch(int mapIndex);

  /** An attempt failed in a way that a deleted staging directory would explain. */
  void onStagingUnreachable();

  /** Returns whether the leader has recently failed to reach the staging directory itself. */
  boolean isStagingUnavailable();

  /**
   * Returns whether workers without the job's paths may merely be mounting them, because it was
   * recovered, has finished a stage or has outlasted an outage, or they lack an input on a mount.
   */
  boolean mayPathsReturn();

  /** The job has reached a step of its time breakdown. */
  void onMilestone(String name);

  /** A task has failed permanently, perhaps because it could not read an earlier stage's result. */
  void onUnreadableInput(String message);
}
