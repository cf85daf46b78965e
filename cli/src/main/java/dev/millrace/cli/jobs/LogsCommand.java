package dev.millrace.cli.jobs;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.coordinator.server.AttemptLog;
import dev.millrace.protocol.AttemptNames;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code millrace logs}. */
@Command(name = "logs", description = "Print what a job's code wrote to stdout and stderr.")
public final class LogsCommand extends JobCommand {
  @Option(
      names = "--task",
      paramLabel = "TASK",
      description = "Only this task, such as map-3, or this kind: map or reduce.")
  private @Nullable String task;

  @Override
  public Integer call() throws IOException {
    if (task != null && !task.matches("(map|reduce)(-(0|[1-9][0-9]*)(-e[0-9]+(-a[0-9]+)?)?)?")) {
      throw new CommandException(
          ExitCode.USAGE,
          "--task expects map, reduce or a task such as map-3, but got '" + task + "'");
    }
    List<AttemptLog> logs =
        connection.createClient().readLogs(jobId).stream()
            .filter(log -> task == null || (formatName(log) + "-").startsWith(task + "-"))
            .toList();
    json.printResult(logs, LogsCommand::formatLogs);
    return ExitCode.SUCCESS.getValue();
  }

  private static String formatLogs(List<AttemptLog> logs) {
    var text = new StringJoiner("\n").setEmptyValue("No task output is retained.");
    for (AttemptLog log : logs) {
      text.add("==> " + (log.stage() == null ? "" : log.stage() + "/") + formatName(log) + " <==")
          .add(log.text().stripTrailing());
    }
    return text.toString();
  }

  private static String formatName(AttemptLog log) {
    return AttemptNames.formatName(log.kind(), log.taskIndex(), log.epoch(), log.number());
  }
}
