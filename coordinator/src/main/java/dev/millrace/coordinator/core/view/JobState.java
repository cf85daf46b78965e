package dev.millrace.coordinator.core.view;

/** A job's state as clients see it. A cancelled job is a failed job. */
public enum JobState {
  /** No attempt has started yet. */
  QUEUED,
  RUNNING,
  /** All tasks have finished, and the output is being published. */
  COMMITTING,
  COMMITTED,
  FAILED,
  /** The job has ended, but neither a restored log nor storage shows whether it committed. */
  UNKNOWN;

  public boolean isTerminal() {
    return this == COMMITTED || this == FAILED || this == UNKNOWN;
  }
}
