package dev.millrace.bench.soak;

import dev.millrace.cli.cluster.TemporaryCluster;
import dev.millrace.cli.support.Table;
import dev.millrace.cli.support.TemporaryDirectory;
import dev.millrace.protocol.config.ConfigKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench/run soak}. */
@Command(
    name = "soak",
    description =
        "Run thousands of mixed jobs, and exit 1 if a node's resources grow in the last third.")
public final class SoakCommand implements Callable<Integer> {
  private static final int ROUND_COUNT = 6;
  private static final int REFERENCE_ROUND_INDEX = 3;

  @Option(names = "--jobs", description = "The number of jobs.")
  private int jobCount = 3000;

  @Option(names = "--workers", description = "Worker processes, each with one slot.")
  private int workerCount = 2;

  @Option(names = "--clients", description = "Concurrent jobs.")
  private int clientCount = 3;

  @Option(
      names = "--leak-threads",
      description = "Run only Java jobs that each leave a thread running.")
  private boolean leaksThreads;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  private Map<String, String> settings = new HashMap<>();

  @Override
  public Integer call() throws Exception {
    settings.putIfAbsent(ConfigKeys.WORKER_SLOTS.name(), "1");
    int roundJobCount = jobCount / ROUND_COUNT;
    List<Map<ResourceSampler.Key, Long>> samples = new ArrayList<>();
    try (var directory = TemporaryDirectory.create();
        var cluster = TemporaryCluster.start(workerCount, settings);
        ExecutorService clients = Executors.newFixedThreadPool(clientCount)) {
      var jobs = new SoakJobs(directory.getPath(), cluster.getDirectory(), leaksThreads);
      cluster.getClient();
      for (int round = 0; round < ROUND_COUNT; round++) {
        jobs.runJobs(clients, round * roundJobCount, roundJobCount);
        samples.add(ResourceSampler.sampleCluster(cluster.getDirectory()));
        System.err.println((round + 1) * roundJobCount + " jobs have ended as expected");
      }
      jobs.requireNoLeftovers();
    }
    return printSamples(samples, roundJobCount) ? 1 : 0;
  }

  /** Prints one row for each process and resource, and returns whether any has grown. */
  private static boolean printSamples(
      List<Map<ResourceSampler.Key, Long>> samples, int roundJobCount) {
    List<Object> header = new ArrayList<>(List.of("PROCESS", "RESOURCE"));
    IntStream.rangeClosed(1, ROUND_COUNT).forEach(round -> header.add(round * roundJobCount));
    Table table = new Table().addRow(header.toArray());
    boolean hasGrown = false;
    for (ResourceSampler.Key key : samples.getLast().keySet()) {
      List<Long> values = samples.stream().map(sample -> sample.getOrDefault(key, 0L)).toList();
      List<Object> row = new ArrayList<>(List.of(key.process(), key.resource()));
      row.addAll(values);
      if (key.resource()
          .hasGrown(
              Collections.max(values.subList(0, REFERENCE_ROUND_INDEX + 1)), values.getLast())) {
        row.add("GROWS");
        hasGrown = true;
      }
      table.addRow(row.toArray());
    }
    System.out.print(table);
    return hasGrown;
  }
}
