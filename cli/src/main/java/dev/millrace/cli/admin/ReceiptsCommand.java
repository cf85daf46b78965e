package dev.millrace.cli.admin;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.RunSummary;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code millrace receipts}. */
@Command(name = "receipts", description = "List or expire the receipts of committed runs.")
public final class ReceiptsCommand {
  @Command(name = "list", description = "List a job ID's runs, which 'report --run N' shows.")
  void listRuns(
      @Parameters(paramLabel = "ID", description = "The job ID.") String jobId,
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption json)
      throws IOException {
    json.printResult(connection.createClient().listRuns(jobId), ReceiptsCommand::formatRuns);
  }

  @Command(name = "expire", description = "Delete all old receipts. For administrators.")
  void expireReceipts(
      @Option(
              names = "--before",
              required = true,
              paramLabel = "YYYY-MM-DD",
              description = "Delete those of the runs that ended before this day in UTC.")
          LocalDate day,
      @Mixin ConnectionOptions connection,
      @Mixin JsonOption json)
      throws IOException {
    long epochMillis = day.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
    json.printResult(
        connection.createClient().expireReceipts(epochMillis),
        count -> "Deleted " + Formats.formatCount(count, "receipt"));
  }

  private static String formatRuns(List<RunSummary> runs) {
    Table table = new Table().addRow("RUN", "USER", "COMMITTED", "INPUT RECORDS", "OUTPUT RECORDS");
    for (RunSummary run : runs) {
      table.addRow(
          run.number(),
          run.user(),
          Formats.formatTime(run.endEpochMillis()),
          run.inputRecords(),
          run.outputRecords());
    }
    return table.toString();
  }
}
