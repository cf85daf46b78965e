package dev.millrace.systemtests;

import dev.millrace.systemtests.check.Violation;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.workload.RandomClients;
import dev.millrace.systemtests.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "remote", description = "Checks an existing cluster, into which you inject faults.")
final class RemoteCommand implements Callable<Integer> {
  @Mixin WorkloadOptions options = new WorkloadOptions();

  @Option(
      names = "--cluster",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The coordinators.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "F",
      description = "A token that may use priority 5.")
  Path tokenFile = Path.of("");

  @Option(names = "--certificate", paramLabel = "F", description = "cluster.crt, for https: URLs.")
  @Nullable Path certificateFile;

  @Option(
      names = "--base-uri",
      required = true,
      paramLabel = "URI",
      description =
          "A file: or hdfs: directory that all nodes share. Data goes in a new subdirectory.")
  String baseUri = "";

  @Option(
      names = "--probe-host",
      required = true,
      paramLabel = "HOST",
      description =
          "This machine's name or address, at which the jobs' code reports its executions.")
  String probeHost = "";

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Submit no more jobs after this time.")
  @Nullable Long durationSeconds;

  @Override
  public Integer call() throws IOException {
    ClusterClient client = new ClusterClient(urls, tokenFile, certificateFile);
    try (Workload workload =
        options.createWorkload(client, baseUri, options.createRunDirectory(), probeHost)) {
      RandomClients clients = options.startClients(workload);
      if (durationSeconds != null) {
        CompletableFuture.delayedExecutor(durationSeconds, TimeUnit.SECONDS)
            .execute(clients::stopSubmitting);
      }
      clients.awaitEnd();
      workload.awaitJobs();
      List<Violation> violations = workload.checkPromises();
      System.out.print(Summary.formatSummary(workload.getHistory(), violations));
      return violations.isEmpty() ? 0 : 1;
    }
  }
}
