package dev.millrace.cli.jobs;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.submit.JobFormatter;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.coordinator.core.view.JobStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code millrace status}. */
@Command(name = "status", description = "Show a job's progress, and what it is waiting for.")
public final class StatusCommand extends JobCommand {
  @Override
  public Integer call() throws IOException {
    ApiClient client = connection.createClient();
    json.printResult(
        client.getJob(jobId),
        status -> JobFormatter.formatStatus(status) + formatTakeover(client, status));
    return ExitCode.SUCCESS.getValue();
  }

  private static String formatTakeover(ApiClient client, JobStatus status) {
    return client
        .findTakeoverTime()
        .filter(epochMillis -> epochMillis > status.summary().submitEpochMillis())
        .map(Formats::formatTime)
        .map(time -> "New leader since " + time + ": earlier attempts may be missing above.\n")
        .orElse("");
  }
}
