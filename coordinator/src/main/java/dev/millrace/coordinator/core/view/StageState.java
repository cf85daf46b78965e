package dev.millrace.coordinator.core.view;

/** The state of a pipeline's stage. Stages run one after another. */
public enum StageState {
  PENDING,
  /** The stages before it have finished, and none of its tasks runs or has finished. */
  QUEUED,
  RUNNING,
  FINISHED,
  FAILED,
  CANCELLED
}
