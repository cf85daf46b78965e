package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.RefusalReason;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts the attempts of one job, or of the cluster. */
public final class AttemptTally {
  private final Map<String, Long> inputBytesByHost = new TreeMap<>();
  private final Map<RefusalReason, Long> refusalCounts = new EnumMap<>(RefusalReason.class);
  private long startedCount;
  private long failedCount;
  private long lostCount;
  private long preemptedCount;
  private long backupCount;
  private long wonBackupCount;
  private long rerunCount;
  private long verificationCount;
  private long slotMillis;
  private long backupSlotMillis;
  private long localInputBytes;
  private long remoteInputBytes;

  public long getFailedCount() {
    return failedCount;
  }

  public AttemptCounts toView() {
    return new AttemptCounts(
        startedCount,
        failedCount,
        lostCount,
        preemptedCount,
        backupCount,
        wonBackupCount,
        rerunCount,
        verificationCount,
        slotMillis,
        backupSlotMillis,
        localInputBytes,
        remoteInputBytes,
        new TreeMap<>(inputBytesByHost),
        new TreeMap<>(refusalCounts));
  }

  void countStart(Attempt attempt) {
    startedCount++;
    backupCount += attempt.isSpeculative() ? 1 : 0;
    rerunCount += attempt.getReason() == AttemptReason.RERUN ? 1 : 0;
    verificationCount += attempt.getReason() == AttemptReason.VERIFICATION ? 1 : 0;
  }

  void countEnd(Attempt attempt) {
    long durationMillis = attempt.getEndEpochMillis() - attempt.getStartEpochMillis();
    slotMillis += durationMillis;
    backupSlotMillis += attempt.isSpeculative() ? durationMillis : 0;
    switch (attempt.getState()) {
      case SUCCEEDED -> wonBackupCount += attempt.isSpeculative() ? 1 : 0;
      case FAILED -> failedCount++;
      case LOST -> lostCount++;
      case PREEMPTED -> preemptedCount++;
      case RUNNING, OUTPUT_LOST, CANCELLED -> {}
    }
  }

  void countRefusal(RefusalReason reason) {
    refusalCounts.merge(reason, 1L, Long::sum);
  }

  void countRead(String host, boolean isLocal, long byteCount) {
    inputBytesByHost.merge(host, byteCount, Long::sum);
    localInputBytes += isLocal ? byteCount : 0;
    remoteInputBytes += isLocal ? 0 : byteCount;
  }
}
