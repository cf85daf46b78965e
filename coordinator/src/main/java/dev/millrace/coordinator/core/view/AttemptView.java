package dev.millrace.coordinator.core.view;

import dev.millrace.protocol.message.TaskKind;
import org.jspecify.annotations.Nullable;

/** One attempt in a job's timeline. */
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
    @Nullable String message) {}
