package dev.millrace.systemtests;

import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.workload.JobTemplate;
import dev.millrace.systemtests.workload.PreparedJob;
import dev.millrace.systemtests.workload.RandomClients;
import dev.millrace.systemtests.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that both commands share. */
final class WorkloadOptions {
  @Option(names = "--seed", description = "Determines the input, the jobs and the faults.")
  long seed = 1;

  @Option(names = "--jobs", paramLabel = "N", description = "The number of jobs.")
  int jobCount = 50;

  @Option(names = "--clients", paramLabel = "N", description = "The number of concurrent jobs.")
  int clientCount = 4;

  @Option(
      names = "--templates",
      paramLabel = "N",
      description = "The number of distinct jobs. Each needs one sequential run.")
  int templateCount = 16;

  @Option(names = "--input-size", paramLabel = "SIZE", description = "The largest job's input.")
  String inputSize = "4m";

  @Option(
      names = "--task-delay",
      paramLabel = "MILLIS",
      description = "The limit of a random delay at each task's start and end.")
  int maxTaskDelayMillis = 30;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where to create the directory for the history and the logs.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  Path createRunDirectory() throws IOException {
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(parentDirectory), "millrace-seed-" + seed + "-");
    System.out.println("History and logs: " + directory);
    return directory;
  }

  Workload createWorkload(ClusterClient client, String baseUri, Path directory, String probeHost)
      throws IOException {
    return new Workload(client, baseUri, directory, probeHost, maxTaskDelayMillis);
  }

  RandomClients startClients(Workload workload) throws IOException {
    System.out.println("Computing the expected output of " + templateCount + " distinct jobs");
    List<PreparedJob> jobs = new ArrayList<>();
    for (JobTemplate template :
        JobTemplate.drawTemplates(seed, templateCount, ByteSizes.parseBytes(inputSize))) {
      jobs.add(workload.prepareJob(template));
    }
    System.out.println("Running " + jobCount + " jobs");
    return new RandomClients(workload, jobs, seed, clientCount, jobCount);
  }
}
