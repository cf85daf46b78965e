package dev.millrace.coordinator.core.view;

import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.TaskKind;
import org.jspecify.annotations.Nullable;

/**
 * One attempt in a job's timeline.
 *
 * @param phase of a running attempt, as of its last heartbeat
 * @param fetchedMapCount of a running reduce attempt, as of its last heartbeat
 * @param stage the name of its stage, in the timeline of a pipeline
 */
public record AttemptView(
    TaskKind kind,
    int taskIndex,
    int epoch,
    int number,
    String workerId,
    AttemptReason reason,
    AttemptState state,
    long startEpochMillis,
    @Nullable Long endEpochMillis,
    @Nullable AttemptPhase phase,
    int fetchedMapCount,
    @Nullable UnfinishedPartition partition,
    @Nullable String message,
    @Nullable String stage) {

  /** The message of an attempt that finished, and that another repeats. The web UI matches it. */
  public static final String VERIFICATION_REFERENCE_MESSAGE =
      "Its digest was kept for verification";

  public AttemptView withStage(@Nullable String stageName) {
    return new AttemptView(
        kind,
        taskIndex,
        epoch,
        number,
        workerId,
        reason,
        state,
        startEpochMillis,
        endEpochMillis,
        phase,
        fetchedMapCount,
        partition,
        message,
        stageName);
  }
}
