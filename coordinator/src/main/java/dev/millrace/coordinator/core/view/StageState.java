package dev.millrace.coordinator.core.view;

/** The state of a pipeline's stage. Stages run one after another. */
public enum StageState {
  PENDING,
  RUNNING,
  FINISHED,
  FAILED
}
