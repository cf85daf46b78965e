package dev.millrace.coordinator.core.view;

import java.util.Map;

/**
 * The attempts that the current leader knows of: all of its own epoch, and earlier winners.
 *
 * @param reruns attempts of tasks whose finished output was lost or revoked
 * @param verifications attempts that repeated another, so that their digests could be compared
 * @param slotMillis the duration of all ended attempts
 * @param backupSlotMillis the part of {@code slotMillis} that speculative attempts took
 * @param localInputBytes what all ended attempts read from a DataNode on their own host
 * @param inputBytesByHost what they read from each DataNode's host
 */
public record AttemptCounts(
    long started,
    long failed,
    long lost,
    long preempted,
    long backups,
    long backupsWon,
    long reruns,
    long verifications,
    long slotMillis,
    long backupSlotMillis,
    long localInputBytes,
    long remoteInputBytes,
    Map<String, Long> inputBytesByHost) {}
