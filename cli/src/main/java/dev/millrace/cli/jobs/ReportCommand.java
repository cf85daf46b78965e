package dev.millrace.cli.jobs;

import dev.millrace.cli.submit.JobFormatter;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.JobReport;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code millrace report}. */
@Command(
    name = "report",
    description = "List a job's input files, output checksums and reconciliation.")
public final class ReportCommand extends JobCommand {
  @Override
  public Integer call() throws IOException {
    json.printResult(connection.createClient().getReport(jobId), ReportCommand::formatReport);
    return ExitCode.SUCCESS.getValue();
  }

  private static String formatReport(JobReport report) {
    Table inputs = new Table().addRow("INPUT FILE", "BYTES");
    report.inputFiles().forEach(file -> inputs.addRow(file.uri(), file.length()));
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
}
