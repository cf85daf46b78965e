package dev.millrace.cli.jobs;

import dev.millrace.cli.support.ExitCode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code millrace priority}. */
@Command(name = "priority", description = "Change an active job's priority.")
public final class PriorityCommand extends JobCommand {
  @Parameters(index = "1", paramLabel = "P", description = "0 to 9; higher preempts lower.")
  private int priority;

  @Override
  public Integer call() throws IOException {
    json.printResult(
        connection.createClient().setPriority(jobId, priority),
        _ -> "Job " + jobId + " has priority " + priority);
    return ExitCode.SUCCESS.getValue();
  }
}
