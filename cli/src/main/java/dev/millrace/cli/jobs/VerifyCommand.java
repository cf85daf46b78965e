package dev.millrace.cli.jobs;

import static java.util.Objects.requireNonNullElse;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.submit.DataOptions;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.coordinator.core.view.JobReport;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.catalog.TableUri;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code millrace verify}. */
@Command(
    name = "verify",
    description = "Check a committed job's output against the checksums in its report.")
public final class VerifyCommand extends JobCommand {
  /** The outcome of a verification. */
  record Verification(
      String id, String outputUri, boolean intact, int fileCount, List<String> problems) {}

  @Option(
      names = "--output",
      paramLabel = "URI",
      description = "Check this copy instead of the job's output directory.")
  private @Nullable String copy;

  @Override
  public Integer call() throws IOException {
    ApiClient client = connection.createClient();
    JobReport latest = client.getLatestReport(jobId);
    JobReport report = requireNonNullElse(latest.committedRun(), latest);
    JobSummary job = report.status().summary();
    if (!client.getCaller().canActAs(job.user())) {
      throw new CommandException(
          ExitCode.USAGE,
          "only user " + job.user() + " and administrators can see the files of job " + jobId);
    }
    if (job.state() != JobState.COMMITTED) {
      throw new CommandException(
          ExitCode.FAILED, "job " + jobId + " is " + job.state() + " and has no output to verify");
    }
    if (!listsAllFiles(report)) {
      throw new CommandException(
          ExitCode.FAILED,
          "the report of job " + jobId + " no longer lists all of its output files");
    }
    String outputUri = copy == null ? job.outputUri() : DataOptions.resolveUri("--output", copy);
    if (TableUri.isTable(job.outputUri())) {
      throw new CommandException(
          ExitCode.USAGE, "verify checks directories, but job " + jobId + " wrote a table");
    }
    List<String> problems;
    try (FileSystem storage = new RoutingStorage()) {
      problems =
          new OutputVerifier(storage, StoragePath.parse(outputUri))
              .findProblems(report.outputFiles());
    }
    var result =
        new Verification(
            jobId, outputUri, problems.isEmpty(), report.outputFiles().size(), problems);
    json.printResult(result, VerifyCommand::formatResult);
    return (result.intact() ? ExitCode.SUCCESS : ExitCode.FAILED).getValue();
  }

  /**
   * The coordinator drops the lists of old, large reports, and a restored log lacks tasks and
   * stages. A pipeline lists only some tasks.
   */
  private static boolean listsAllFiles(JobReport report) {
    JobSummary job = report.status().summary();
    boolean listsAllTasks =
        report.status().stages().isEmpty()
            ? report.partitions().size()
                >= (job.reduces().total() > 0 ? job.reduces() : job.maps()).total()
            : report.status().stages().stream().allMatch(stage -> stage.resultRecords() != null);
    return listsAllTasks
        && report.outputFiles().stream().mapToLong(JobReport.OutputFileView::length).sum()
            == report.status().totals().outputBytes();
  }

  private static String formatResult(Verification result) {
    return result.intact()
        ? "Verified "
            + Formats.formatCount(result.fileCount(), "file")
            + " in "
            + result.outputUri()
        : result.outputUri()
            + " differs from the committed output:\n"
            + String.join("\n", result.problems()).indent(2);
  }
}
