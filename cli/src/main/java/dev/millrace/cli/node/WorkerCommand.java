package dev.millrace.cli.node;

import dev.millrace.worker.WorkerMain;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code millrace worker}, whose options {@link WorkerMain} parses. */
@Command(
    name = WorkerCommand.NAME,
    description = "Run a worker in the foreground.",
    footer = "'millrace worker --help' lists the other options.")
public final class WorkerCommand {
  public static final String NAME = "worker";

  private WorkerCommand() {}

  public static int runWorker(List<String> arguments) {
    LogRotation.startIfConfigured();
    return WorkerMain.runCommand(arguments);
  }
}
