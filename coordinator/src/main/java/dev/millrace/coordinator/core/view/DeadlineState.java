package dev.millrace.coordinator.core.view;

/** How a job's end compares with its deadline. */
public enum DeadlineState {
  /** The job runs, and has no estimated end. */
  UNKNOWN,
  ON_TRACK,
  /** The job is estimated to end after its deadline, or cannot run and has no estimated end. */
  AT_RISK,
  /** The deadline passed before the job ended. */
  MISSED,
  MET
}
