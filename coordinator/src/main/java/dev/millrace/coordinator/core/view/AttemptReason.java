package dev.millrace.coordinator.core.view;

/** Why an attempt was started. */
public enum AttemptReason {
  FIRST,
  /** The previous attempt failed, was lost or was preempted. */
  RETRY,
  /** The task had finished, but its output was lost or revoked. */
  RERUN,
  /** It races a slow attempt. */
  BACKUP,
  /** It recomputes a map output that a slow worker holds. */
  SLOW_SOURCE,
  /** It repeats another attempt, so that their digests can be compared. */
  VERIFICATION
}
