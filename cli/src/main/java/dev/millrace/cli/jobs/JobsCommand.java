package dev.millrace.cli.jobs;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.submit.JobFormatter;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.JsonOption;
import dev.millrace.cli.support.Table;
import dev.millrace.coordinator.core.view.JobSummary;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code millrace jobs}. */
@Command(name = "jobs", description = "List active and recent jobs, newest first.")
public final class JobsCommand implements Callable<Integer> {
  @Option(names = "--active", description = "Only jobs that have not ended.")
  private boolean activeOnly;

  @Option(names = "--user", paramLabel = "USER", description = "Only this user's jobs.")
  private @Nullable String user;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    List<JobSummary> jobs =
        connection.createClient().listJobs().stream()
            .filter(job -> !activeOnly || !job.state().isTerminal())
            .filter(job -> user == null || user.equals(job.user()))
            .toList();
    json.printResult(jobs, JobsCommand::formatJobs);
    return ExitCode.SUCCESS.getValue();
  }

  private static String formatJobs(List<JobSummary> jobs) {
    Table table =
        new Table()
            .addRow(
                "ID",
                "STATE",
                "MAPS",
                "REDUCES",
                "USER",
                "PRIORITY",
                "SUBMITTED",
                "ELAPSED",
                "DEADLINE",
                "NAME");
    for (JobSummary job : jobs) {
      table.addRow(
          job.id(),
          JobFormatter.formatState(job),
          JobFormatter.formatTasks(job.maps()),
          JobFormatter.formatTasks(job.reduces()),
          job.user(),
          job.priority(),
          Formats.formatTime(job.submitEpochMillis()),
          Formats.formatDuration(job.elapsedMillis()),
          JobFormatter.formatDeadline(job),
          job.name());
    }
    return table.toString();
  }
}
