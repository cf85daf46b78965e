package dev.millrace.cli.jobs;

import dev.millrace.cli.support.ExitCode;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code millrace cancel}. */
@Command(name = "cancel", description = "Cancel a job. It fails and leaves no output.")
public final class CancelCommand extends JobCommand {
  @Override
  public Integer call() throws IOException {
    json.printResult(connection.createClient().cancelJob(jobId), _ -> "Cancelled job " + jobId);
    return ExitCode.SUCCESS.getValue();
  }
}
