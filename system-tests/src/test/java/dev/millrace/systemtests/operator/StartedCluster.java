package dev.millrace.systemtests.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.client.CommandResult;
import java.nio.file.Path;
import java.util.List;

/** A cluster that {@code millrace cluster start} has started. */
record StartedCluster(Path directory) implements AutoCloseable {
  /** Runs {@code cluster start} and returns the status that it prints. */
  JsonNode startNodes(Object... options) {
    return runClusterCommand("start", "--slots", 1, "--task-memory", "256m", List.of(options));
  }

  JsonNode runClusterCommand(Object... arguments) {
    return Cli.runCommand("cluster", List.of(arguments), "--dir", directory, "--json")
        .requireSuccess()
        .parseJson();
  }

  CommandResult runCommand(Object... arguments) {
    return Cli.runCommand(List.of(arguments), "--cluster", directory);
  }

  JsonNode queryJson(Object... arguments) {
    return runCommand(List.of(arguments), "--json").requireSuccess().parseJson();
  }

  /** Returns the live processes whose command line names {@code directory}. */
  static List<ProcessHandle> findProcesses(Path directory) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(directory.toString()))
        .toList();
  }

  @Override
  public void close() {
    runClusterCommand("stop");
  }
}
