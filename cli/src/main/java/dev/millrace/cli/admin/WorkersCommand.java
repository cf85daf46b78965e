package dev.millrace.cli.admin;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.protocol.config.HostPort;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code millrace workers}. */
@Command(name = "workers", description = "List workers and their health.")
public final class WorkersCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    ApiClient client = connection.createClient();
    json.printResult(
        client.listWorkers(), workers -> formatWorkers(workers) + formatTakeover(client));
    return ExitCode.SUCCESS.getValue();
  }

  private static String formatTakeover(ApiClient client) {
    return client
        .findTakeoverTime()
        .map(Formats::formatTime)
        .map(
            time ->
                "New leader since " + time + ": workers down since before then are not listed.\n")
        .orElse("");
  }

  private static String formatWorkers(List<WorkerView> workers) {
    Table table =
        new Table()
            .addRow(
                "ID",
                "STATE",
                "ADDRESS",
                "BUSY",
                "TASK MEMORY",
                "FREE DISK",
                "SUCCEEDED",
                "FAILED",
                "PROBLEM");
    for (WorkerView worker : workers) {
      table.addRow(
          worker.id(),
          worker.state(),
          new HostPort(worker.host(), worker.shufflePort()),
          worker.runningAttempts() + "/" + worker.slotCount(),
          ByteSizes.formatBytes(worker.taskMemoryBytes()),
          ByteSizes.formatBytes(worker.freeDiskBytes()),
          worker.succeededAttempts(),
          worker.failedAttempts(),
          requireNonNullElse(worker.problem(), ""));
    }
    return table.toString();
  }
}
