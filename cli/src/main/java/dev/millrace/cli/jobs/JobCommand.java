package dev.millrace.cli.jobs;

import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.support.JsonOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments of a command that acts on one job. */
abstract class JobCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "ID", description = "The job ID.")
  String jobId = "";

  @Mixin final ConnectionOptions connection = new ConnectionOptions();
  @Mixin final JsonOption json = new JsonOption();
}
