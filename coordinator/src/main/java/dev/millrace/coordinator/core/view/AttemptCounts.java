package dev.millrace.coordinator.core.view;

/**
 * The attempts that the current leader knows of: all of its own epoch, and earlier winners.
 *
 * @param reruns attempts of tasks whose finished output was lost or revoked
 * @param slotMillis the duration of all ended attempts
 * @param backupSlotMillis the part of {@code slotMillis} that speculative attempts took
 */
public record AttemptCounts(
    long started,
    long failed,
    long lost,
    long preempted,
    long backups,
    long backupsWon,
    long reruns,
    long slotMillis,
    long backupSlotMillis,
    long localInputBytes,
    long remoteInputBytes) {}
