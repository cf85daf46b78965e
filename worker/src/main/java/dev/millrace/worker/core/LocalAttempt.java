package dev.millrace.worker.core;

import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TransferTotal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt that is queued on this worker or occupies a slot. */
final class LocalAttempt {
  final LocalJob job;
  final StartAttempt start;
  AttemptProgress progress;

  /** The totals that the {@link TransferMeter} has counted. */
  List<TransferTotal> measuredTransfers = List.of();

  /** When it got a slot. */
  long assignedNanos;

  /** When it was sent to an executor. */
  long sentNanos;

  boolean isSent;
  boolean isCancelled;

  /** How long it has kept running since it was cancelled. */
  long cancelledMillis;

  /** Whether it is being run a second time, because other jobs may have exhausted the heap. */
  boolean isRepeated;

  /** The outcome to report once its executor, which is being killed, has exited. */
  @Nullable AttemptFailure pendingFailure;

  LocalAttempt(LocalJob job, StartAttempt start) {
    this.job = job;
    this.start = start;
    progress = AttemptProgress.newBuilder().setAttempt(start.getAttempt()).build();
  }

  /** Returns the part of its ID that all attempts of its task share. */
  AttemptId getTaskId() {
    return getId().toBuilder().clearEpoch().clearNumber().build();
  }

  AttemptId getId() {
    return start.getAttempt();
  }
}
