package dev.millrace.coordinator.core.view;

/** An attempt's state in the timeline. */
public enum AttemptState {
  RUNNING,
  SUCCEEDED,
  FAILED,
  /** Its worker was lost while it ran. */
  LOST,
  /** It succeeded, but its output was later lost, replaced or revoked. */
  OUTPUT_LOST,
  /** It gave up its slot to other work. */
  PREEMPTED,
  /** Another attempt won, or the job ended. */
  CANCELLED
}
