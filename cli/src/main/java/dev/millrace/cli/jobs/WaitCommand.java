package dev.millrace.cli.jobs;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.submit.JobRunner;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code millrace wait}. */
@Command(name = "wait", description = "Wait for a job to end. Exits 0 only if it is committed.")
public final class WaitCommand extends JobCommand {
  @Override
  public Integer call() throws IOException {
    ApiClient client = connection.createClient(ConnectionOptions.JOB_RETRY_TIMEOUT);
    return new JobRunner(client, json.isEnabled()).waitForJob(jobId);
  }
}
