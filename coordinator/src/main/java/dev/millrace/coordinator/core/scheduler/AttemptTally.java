package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.AttemptReason;

/** Counts the attempts of one job, or of the cluster. */
final class AttemptTally {
  private long started;
  private long failed;
  private long lost;
  private long preempted;
  private long backups;
  private long backupsWon;
  private long reruns;
  private long slotMillis;
  private long backupSlotMillis;
  private long localInputBytes;
  private long remoteInputBytes;

  void countStart(Attempt attempt) {
    started++;
    backups += attempt.isSpeculative() ? 1 : 0;
    reruns += attempt.reason == AttemptReason.RERUN ? 1 : 0;
  }

  void countEnd(Attempt attempt) {
    long durationMillis = attempt.endEpochMillis - attempt.startEpochMillis;
    slotMillis += durationMillis;
    backupSlotMillis += attempt.isSpeculative() ? durationMillis : 0;
    switch (attempt.state) {
      case SUCCEEDED -> countSuccess(attempt);
      case FAILED -> failed++;
      case LOST -> lost++;
      case PREEMPTED -> preempted++;
      case RUNNING, OUTPUT_LOST, CANCELLED -> {}
    }
  }

  AttemptCounts toView() {
    return new AttemptCounts(
        started,
        failed,
        lost,
        preempted,
        backups,
        backupsWon,
        reruns,
        slotMillis,
        backupSlotMillis,
        localInputBytes,
        remoteInputBytes);
  }

  private void countSuccess(Attempt attempt) {
    backupsWon += attempt.isSpeculative() ? 1 : 0;
    if (attempt.task.hosts.contains(attempt.worker.host)) {
      localInputBytes += attempt.task.inputBytes;
    } else if (!attempt.task.hosts.isEmpty()) {
      remoteInputBytes += attempt.task.inputBytes;
    }
  }
}
