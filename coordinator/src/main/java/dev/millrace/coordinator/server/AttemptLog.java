package dev.millrace.coordinator.server;

import dev.millrace.protocol.message.TaskKind;
import org.jspecify.annotations.Nullable;

/**
 * What the user code of one attempt wrote to stdout and stderr.
 *
 * @param stage the name of its stage, in a pipeline
 */
public record AttemptLog(
    TaskKind kind, int taskIndex, int epoch, int number, String text, @Nullable String stage) {
  AttemptLog withStage(@Nullable String stageName) {
    return new AttemptLog(kind, taskIndex, epoch, number, text, stageName);
  }
}
