package dev.millrace.cli.admin;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.UsageView;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code millrace usage}. */
@Command(name = "usage", description = "Show the slot-seconds that all jobs so far have used.")
public final class UsageCommand implements Callable<Integer> {
  enum Grouping {
    QUEUE,
    USER
  }

  @Option(names = "--by", paramLabel = "queue|user", description = "Default: queue.")
  private Grouping grouping = Grouping.QUEUE;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    Map<String, BigDecimal> secondsByName = new TreeMap<>();
    for (UsageView row : connection.createClient().listUsage()) {
      secondsByName.merge(
          grouping == Grouping.QUEUE ? row.queue() : row.user(),
          BigDecimal.valueOf(row.slotMillis(), 3),
          BigDecimal::add);
    }
    Table table = new Table().addRow(grouping, "SLOT-SECONDS");
    secondsByName.forEach(table::addRow);
    json.printResult(secondsByName, _ -> table.toString());
    return ExitCode.SUCCESS.getValue();
  }
}
