package dev.millrace.cli.jobs;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.submit.JobFormatter;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.OptionChecks;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.JobReport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code millrace report}. */
@Command(
    name = "report",
    description = "List a job's code, parameters, input, output checksums and reconciliation.")
public final class ReportCommand extends JobCommand {
  @Option(
      names = "--run",
      paramLabel = "N",
      description = "Show the receipt of the job ID's committed run N; see 'receipts list'.")
  private @Nullable Integer runNumber;

  @Override
  public Integer call() throws IOException {
    OptionChecks.requireAtLeast("--run", runNumber, 1);
    ApiClient client = connection.createClient();
    json.printResult(
        runNumber == null ? client.getReport(jobId) : client.readReceipt(jobId, runNumber),
        ReportCommand::formatReport);
    return ExitCode.SUCCESS.getValue();
  }

  private static String formatReport(JobReport report) {
    Table inputs = new Table().addRow("INPUT FILE", "BYTES", "MODIFIED", "VERSION");
    report
        .inputFiles()
        .forEach(
            file ->
                inputs.addRow(
                    file.uri(),
                    file.length(),
                    file.modificationEpochMillis() == 0
                        ? ""
                        : Formats.formatTime(file.modificationEpochMillis()),
                    file.version()));
    report.skippedInputUris().forEach(uri -> inputs.addRow(uri, "skipped"));
    Table outputs = new Table().addRow("OUTPUT FILE", "RECORDS", "BYTES", "CRC32C");
    for (JobReport.OutputFileView file : report.outputFiles()) {
      outputs.addRow(file.path(), file.recordCount(), file.length(), file.crc32c());
    }
    JobReport.Reconciliation totals = report.reconciliation();
    Table reconciliation =
        new Table()
            .addRow("RECONCILIATION", "PLANNED OR PRODUCED", "READ OR CONSUMED")
            .addRow("Input bytes", totals.plannedInputBytes(), totals.readInputBytes())
            .addRow("Shuffle records", totals.producedRecords(), totals.consumedRecords())
            .addRow("Shuffle bytes", totals.producedBytes(), totals.consumedBytes())
            .addRow("Shuffle checksum", totals.producedChecksum(), totals.consumedChecksum())
            .addRow("Balanced", totals.balanced() ? "yes" : "no");
    return JobFormatter.formatStatus(report.status())
        + "\n"
        + (report.provenance() == null ? "" : formatProvenance(report.provenance()) + "\n")
        + inputs
        + "\n"
        + outputs
        + "\n"
        + reconciliation
        + (report.committedRun() == null
            ? ""
            : "\nThe last run of this job ID that committed:\n\n"
                + formatReport(report.committedRun()));
  }

  private static Table formatProvenance(JobReport.Provenance provenance) {
    var table = new Table().addRow("Build", provenance.buildId());
    provenance.inputSnapshots().forEach((uri, id) -> table.addRow("Snapshot of " + uri, id));
    provenance.fileChecksums().forEach((name, hash) -> table.addRow("SHA-256 of " + name, hash));
    provenance.parameters().forEach((name, value) -> table.addRow("Parameter " + name, value));
    provenance
        .settings()
        .forEach(
            (name, value) -> {
              if (!name.startsWith(
                  "pipeline.")) { // These follow from the program, and are in --json.
                table.addRow("Setting " + name, value.replace("\n", "; "));
              }
            });
    return table;
  }
}
