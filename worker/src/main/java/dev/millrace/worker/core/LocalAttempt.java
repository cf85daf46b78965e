package dev.millrace.worker.core;

import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.TransferTotal;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One member of a {@link LocalGroup}. */
final class LocalAttempt {
  GroupMember definition;
  AttemptProgress progress;

  /** The totals, without fetches, that the {@link HeartbeatTransfers} has counted. */
  List<TransferTotal> measuredTransfers = List.of();

  /** When it became the current member of a group with a slot. */
  OptionalLong startNanos = OptionalLong.empty();

  /** For how long it was the current member before its group was sent to an executor. */
  long startupNanos;

  /** Whether it has been reported as cancelled, although its executor has yet to stop it. */
  boolean isCancelled;

  /** How long it has been the current member since it was cancelled. */
  long cancelledMillis;

  /** The outcome to report once its executor, which is being killed, has exited. */
  @Nullable AttemptFailure pendingFailure;

  LocalAttempt(GroupMember definition) {
    this.definition = definition;
    progress =
        AttemptProgress.newBuilder()
            .setAttempt(definition.getAttempt())
            .setPhase(AttemptPhase.WAITING_IN_GROUP)
            .build();
  }

  AttemptId getId() {
    return definition.getAttempt();
  }
}
