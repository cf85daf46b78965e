package dev.millrace.protocol;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.TaskKind;

/** The name by which file names, logs and the command line refer to an attempt. */
public final class AttemptNames {
  private AttemptNames() {}

  public static String formatName(AttemptId attempt) {
    return formatName(
        attempt.getKind(), attempt.getTaskIndex(), attempt.getEpoch(), attempt.getNumber());
  }

  public static String formatName(TaskKind kind, int taskIndex, int epoch, int number) {
    return (kind == TaskKind.MAP ? "map-" : "reduce-") + taskIndex + "-e" + epoch + "-a" + number;
  }
}
