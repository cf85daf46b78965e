package dev.millrace.coordinator.core.view;

/** Why a backup or the rerun of a map whose output was not lost did not start. */
public enum RefusalReason {
  /** Work of the same or a higher priority needed every slot. */
  SLOTS_BUSY,
  /** Such work saturated the disks or links. */
  IO_SATURATED,
  /** The task's previous extra attempt was too recent. */
  TASK_LIMIT,
  /** The stage had reached its limit of tasks with extra attempts. */
  STAGE_LIMIT
}
