package dev.millrace.coordinator.core.view;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.TreeMap;

/**
 * The attempts that the current leader knows of: all of its own epoch, and earlier winners.
 *
 * @param reruns attempts of tasks whose finished output was lost or revoked
 * @param verifications attempts that repeated another, so that their digests could be compared
 * @param slotMillis the duration of all ended attempts
 * @param backupSlotMillis the part of {@code slotMillis} that speculative attempts took
 * @param localInputBytes what all ended attempts read from a DataNode on their own host
 * @param inputBytesByHost what they read from each DataNode's host
 * @param refusedExtraWork for each reason, the tasks whose backup or rerun it refused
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
    Map<String, Long> inputBytesByHost,
    Map<RefusalReason, Long> refusedExtraWork) {
  public AttemptCounts { // The maps are absent in a reply of an earlier release.
    inputBytesByHost = requireNonNullElse(inputBytesByHost, Map.of());
    refusedExtraWork = requireNonNullElse(refusedExtraWork, Map.of());
  }

  public AttemptCounts add(AttemptCounts other) {
    Map<String, Long> bytesByHost = new TreeMap<>(inputBytesByHost);
    other.inputBytesByHost.forEach((host, bytes) -> bytesByHost.merge(host, bytes, Long::sum));
    Map<RefusalReason, Long> refusalCounts = new TreeMap<>(refusedExtraWork);
    other.refusedExtraWork.forEach(
        (reason, count) -> refusalCounts.merge(reason, count, Long::sum));
    return new AttemptCounts(
        started + other.started,
        failed + other.failed,
        lost + other.lost,
        preempted + other.preempted,
        backups + other.backups,
        backupsWon + other.backupsWon,
        reruns + other.reruns,
        verifications + other.verifications,
        slotMillis + other.slotMillis,
        backupSlotMillis + other.backupSlotMillis,
        localInputBytes + other.localInputBytes,
        remoteInputBytes + other.remoteInputBytes,
        bytesByHost,
        refusalCounts);
  }
}
