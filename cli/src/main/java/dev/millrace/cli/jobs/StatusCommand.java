package dev.millrace.cli.jobs;

import dev.millrace.cli.submit.JobFormatter;
import dev.millrace.cli.support.ExitCode;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code millrace status}. */
@Command(name = "status", description = "Show a job's progress, and what it is waiting for.")
public final class StatusCommand extends JobCommand {
  @Override
  public Integer call() throws IOException {
    json.printResult(connection.createClient().getJob(jobId), JobFormatter::formatStatus);
    return ExitCode.SUCCESS.getValue();
  }
}
