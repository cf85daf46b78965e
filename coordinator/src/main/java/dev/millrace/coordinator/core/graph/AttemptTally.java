package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.AttemptReason;
import java.util.Map;
import java.util.TreeMap;

/** Counts the attempts of one job, or of the cluster. */
public final class AttemptTally {
  private final Map<String, Long> inputBytesByHost = new TreeMap<>();
  private long started;
  private long failed;
  private long lost;
  private long preempted;
  private long backups;
  private long backupsWon;
  private long reruns;
  private long verifications;
  private long slotMillis;
  private long backupSlotMillis;
  private long localInputBytes;
  private long remoteInputBytes;

  public long getFailed() {
    return failed;
  }

  public AttemptCounts toView() {
    return new AttemptCounts(
        started,
        failed,
        lost,
        preempted,
        backups,
        backupsWon,
        reruns,
        verifications,
        slotMillis,
        backupSlotMillis,
        localInputBytes,
        remoteInputBytes,
        new TreeMap<>(inputBytesByHost));
  }

  void countStart(Attempt attempt) {
    started++;
    backups += attempt.isSpeculative() ? 1 : 0;
    reruns += attempt.getReason() == AttemptReason.RERUN ? 1 : 0;
    verifications += attempt.getReason() == AttemptReason.VERIFICATION ? 1 : 0;
  }

  void countEnd(Attempt attempt) {
    long durationMillis = attempt.getEndEpochMillis() - attempt.getStartEpochMillis();
    slotMillis += durationMillis;
    backupSlotMillis += attempt.isSpeculative() ? durationMillis : 0;
    switch (attempt.getState()) {
      case SUCCEEDED -> backupsWon += attempt.isSpeculative() ? 1 : 0;
      case FAILED -> failed++;
      case LOST -> lost++;
      case PREEMPTED -> preempted++;
      case RUNNING, OUTPUT_LOST, CANCELLED -> {}
    }
  }

  void countRead(String host, boolean isLocal, long byteCount) {
    inputBytesByHost.merge(host, byteCount, Long::sum);
    localInputBytes += isLocal ? byteCount : 0;
    remoteInputBytes += isLocal ? 0 : byteCount;
  }
}
