package dev.millrace.bench.compare;

import static java.util.Objects.requireNonNull;

import dev.millrace.cli.client.ApiClient;
import dev.millrace.cli.cluster.ConnectionOptions;
import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.DatasetOptions;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.generate.EventGenerator;
import dev.millrace.cli.generate.ExpectedTotals;
import dev.millrace.cli.generate.RowSummary;
import dev.millrace.cli.submit.PreparedProgram;
import dev.millrace.cli.support.ByteSizeConverter;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench/run backlog}. */
@Command(
    name = "backlog",
    description =
        "Time 60 jobs that arrive within 30 s on a running cluster, on Millrace or Spark.")
public final class BacklogCommand implements Callable<Integer> {
  private static final double ARRIVAL_SECONDS = 30;
  private static final int SMALL_EVENT_COUNT = 100_000;
  private static final int BILLING_PRIORITY = 9;

  @Option(
      names = "--input",
      required = true,
      description = "What 'millrace generate' wrote with the same dataset options.")
  private String textUri = "";

  @Option(names = "--parquet", required = true, description = "LogsToParquet's output of --input.")
  private String parquetUri = "";

  @Option(
      names = "--reducers",
      required = true,
      description = "Of a rollup. A full shuffle has four times as many.")
  private int reducerCount;

  @Option(
      names = "--split-size",
      converter = ByteSizeConverter.class,
      description = "Of Millrace's jobs on text.")
  private @Nullable Long splitBytes;

  @Option(names = "--spark", description = "Run the jobs on SPARK_MASTER, with the fair scheduler.")
  private boolean usesSpark;

  @Option(names = "--spark-option", description = "A -Dname=value option for the Spark driver.")
  private List<String> sparkOptions = List.of();

  @Option(
      names = "--billing-at",
      split = ",",
      description =
          "Seconds after the start at which the String rollup is added at the top priority.")
  private List<Double> billingSeconds = List.of();

  @Option(
      names = "--billing-split-size",
      converter = ByteSizeConverter.class,
      description = "Default: --split-size.")
  private @Nullable Long billingSplitBytes;

  @Option(
      names = "--start-at",
      description = "When the backlog starts to arrive, to align it with faults and eviction.")
  private Instant startTime = Instant.EPOCH;

  @Option(names = "--arrival-seed")
  private long arrivalSeed = 1;

  @Mixin private final DatasetOptions datasetOptions = new DatasetOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  private final Queue<Run> runs = new ConcurrentLinkedQueue<>();
  private @Nullable SparkBacklog spark;

  /** A job without a query is a full shuffle, or billing. */
  private record Job(
      String name,
      @Nullable Query query,
      MillraceEngine engine,
      int priority,
      int keyFieldCount,
      RowSummary expected) {}

  private record Run(
      Job job,
      StoragePath output,
      double startSeconds,
      double endSeconds,
      @Nullable JobStatus status) {}

  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory("millrace-bench-");
    ApiClient client = connection.createClient(ConnectionOptions.JOB_RETRY_TIMEOUT);
    try (var storage = new RoutingStorage()) {
      var verifier = ClusterVerifier.create(client, storage, directory);
      Dataset dataset = datasetOptions.createDataset();
      List<Job> jobs =
          prepareQueries(
              BacklogQueries.LARGE, dataset, StoragePath.parse(textUri), verifier, directory);
      var smallDataset =
          new Dataset(
              1, SMALL_EVENT_COUNT, dataset.campaignCount(), dataset.skew(), dataset.seed() + 1);
      jobs.addAll(
          prepareQueries(
              BacklogQueries.SMALL,
              smallDataset,
              writeSmallInput(smallDataset, verifier),
              verifier,
              directory));
      Job shuffle = prepareShuffle(dataset, verifier, directory);
      Job billing = prepareBilling(dataset, verifier, directory);
      spark = usesSpark ? new SparkBacklog(sparkOptions, reducerCount, directory) : null;
      try {
        if (usesSpark) { // Its executors are new, and Millrace's are not.
          verifyOutput(runJob(jobs.getFirst()), verifier);
          verifyOutput(runJob(jobs.get(BacklogQueries.LARGE.size() - 1)), verifier);
          runs.clear();
        }
        runBacklog(jobs, shuffle, billing, verifier);
      } finally {
        if (spark != null) {
          spark.stopSession();
        }
      }
      for (Run run : runs) {
        if (!run.job.equals(shuffle)) {
          verifyOutput(run, verifier);
        }
      }
      System.out.printf(
          Locale.ROOT,
          "All %d outputs are verified. The last job ended after %.1f s.%n",
          runs.size(),
          runs.stream().mapToDouble(Run::endSeconds).max().orElseThrow());
      storage.deleteRecursively(StoragePath.of(directory));
    }
    return 0;
  }

  private void runBacklog(List<Job> jobs, Job shuffle, Job billing, ClusterVerifier verifier)
      throws Exception {
    startTime = Collections.max(List.of(startTime, Instant.now()));
    System.out.println("The backlog starts at " + startTime);
    Optional<Long> takeoverTime = verifier.client().findTakeoverTime();
    var random = new SplittableRandom(arrivalSeed);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> clients = new ArrayList<>();
      for (Job job : jobs) {
        clients.add(scheduleClient(threads, random.nextDouble(ARRIVAL_SECONDS), () -> runJob(job)));
      }
      clients.add(
          scheduleClient(
              threads,
              random.nextDouble(ARRIVAL_SECONDS),
              () -> {
                verifyOutput(runJob(shuffle), verifier);
                verifyOutput(runJob(shuffle), verifier);
                return shuffle;
              }));
      for (double seconds : billingSeconds) {
        clients.add(scheduleClient(threads, seconds, () -> runJob(billing)));
      }
      double maxListingSeconds = 0;
      var estimateErrors = new EstimateErrors();
      while (!clients.stream().allMatch(Future::isDone)) {
        double requestSeconds = getElapsedSeconds();
        estimateErrors.addSamples(verifier.client().listJobs());
        maxListingSeconds = Math.max(maxListingSeconds, getElapsedSeconds() - requestSeconds);
        Thread.sleep(500);
      }
      for (Future<?> client : clients) {
        client.get();
      }
      System.out.printf(
          Locale.ROOT,
          "Slowest job list: %.2f s. Failover: %b.%n",
          maxListingSeconds,
          !verifier.client().findTakeoverTime().equals(takeoverTime));
      runs.stream()
          .filter(run -> run.status != null)
          .collect(
              Collectors.groupingBy(
                  run -> classifyJob(run.job),
                  TreeMap::new,
                  Collectors.mapping(
                      run -> requireNonNull(run.status).summary(), Collectors.toList())))
          .forEach(
              (group, summaries) ->
                  System.out.println(
                      "Estimates of "
                          + group
                          + " jobs: "
                          + estimateErrors.formatErrors(summaries)));
    }
  }

  private static String classifyJob(Job job) {
    if (job.priority == BILLING_PRIORITY) {
      return "top-priority";
    }
    return job.name.startsWith("SMALL") ? "small" : "large";
  }

  private Future<?> scheduleClient(
      ExecutorService threads, double startSeconds, Callable<?> client) {
    return threads.submit(
        () -> {
          Thread.sleep(Duration.ofMillis((long) (1e3 * (startSeconds - getElapsedSeconds()))));
          return client.call();
        });
  }

  private double getElapsedSeconds() {
    return (double) Duration.between(startTime, Instant.now()).toMillis() / 1e3;
  }

  private Run runJob(Job job) throws IOException {
    StoragePath output = getWorkDirectory().resolve("output-" + UUID.randomUUID());
    double startSeconds = getElapsedSeconds();
    JobStatus status = null;
    if (spark == null || job.priority == BILLING_PRIORITY) {
      status = job.engine.runJob(output, job.priority);
    } else {
      spark.runJob(job.query, job.engine.input(), output, job.engine.reducerCount());
    }
    var run = new Run(job, output, startSeconds, getElapsedSeconds(), status);
    System.out.printf(
        Locale.ROOT,
        "%s: from %.1f to %.1f, %.1f s %s%n",
        job.name,
        startSeconds,
        run.endSeconds,
        run.endSeconds - startSeconds,
        status == null ? "" : MillraceEngine.formatStatus(status));
    runs.add(run);
    return run;
  }

  private static void verifyOutput(Run run, ClusterVerifier verifier) throws IOException {
    RowSummary actual = verifier.summarizeOutput(run.output, run.job.keyFieldCount);
    boolean hasValueOrder = run.status != null && run.job.keyFieldCount > 0;
    if (hasValueOrder ? !actual.equals(run.job.expected) : !actual.hasSameRows(run.job.expected)) {
      throw new IllegalStateException(
          run.job.name + " wrote " + actual + ", expected " + run.job.expected);
    }
    verifier.storage().deleteRecursively(run.output);
  }

  private StoragePath getWorkDirectory() {
    return StoragePath.parse(textUri).getParent();
  }

  private StoragePath writeSmallInput(Dataset dataset, ClusterVerifier verifier)
      throws IOException {
    var text = new StringBuilder();
    new EventGenerator(dataset)
        .generateLines(0, EventFormat.TSV, line -> text.append(line).append('\n'));
    StoragePath file = getWorkDirectory().resolve("small-events");
    verifier.storage().deleteRecursively(file);
    verifier.storage().publishFile(file, text.toString().getBytes(StandardCharsets.UTF_8));
    return file;
  }

  /** Class names are random, so that no worker has seen the code. Job names repeat in each run. */
  private List<Job> prepareQueries(
      List<Query> queries,
      Dataset dataset,
      StoragePath text,
      ClusterVerifier verifier,
      Path directory)
      throws Exception {
    List<RowSummary> answers =
        verifier.loadExpectedSummaries(
            getWorkDirectory(),
            dataset + " " + queries,
            () -> QueryAnswer.computeSummaries(queries, dataset));
    boolean isSmall = queries.equals(BacklogQueries.SMALL);
    List<Job> jobs = new ArrayList<>();
    for (Query query : queries) {
      String name = (isSmall ? "SMALL" : query.style().name()) + "_" + jobs.size();
      String className = name + "_" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
      Path jobDirectory = Files.createDirectory(directory.resolve(name));
      Path source =
          Files.writeString(
              jobDirectory.resolve(className + ".java"), query.formatJavaSource(className));
      PreparedProgram program =
          ExampleWorkload.prepareProgram(List.of(source.toString()), jobDirectory);
      boolean isParquet = query.style() == Query.Style.PARQUET;
      var engine =
          new MillraceEngine(
              verifier.client(),
              List.of(),
              new PreparedProgram(
                  name, program.settings(), program.parameters(), program.artifacts()),
              isParquet ? StoragePath.parse(parquetUri) : text,
              query.keyFields().isEmpty() ? 0 : isSmall ? 1 : reducerCount,
              isParquet || isSmall ? null : splitBytes,
              true);
      jobs.add(new Job(name, query, engine, 0, query.keyFields().size(), answers.get(jobs.size())));
    }
    return jobs;
  }

  private Job prepareShuffle(Dataset dataset, ClusterVerifier verifier, Path directory)
      throws Exception {
    int fileCount = dataset.fileCount() / 2;
    StoragePath text = StoragePath.parse(textUri);
    String pattern =
        verifier.storage().listDirectory(text).stream()
            .map(file -> file.path().getName())
            .sorted()
            .limit(fileCount)
            .collect(Collectors.joining(",", "{", "}"));
    var generator = new EventGenerator(dataset);
    List<RowSummary> answers =
        verifier.loadExpectedSummaries(
            getWorkDirectory(),
            dataset + " half regroup",
            () ->
                List.of(
                    RegroupSummarizer.summarizeFiles(
                        (index, consumer) ->
                            generator.generateLines(index, EventFormat.TSV, consumer),
                        0,
                        fileCount)));
    return new Job(
        "SHUFFLE",
        null,
        prepareExample(
            ExampleWorkload.REGROUP,
            text.resolve(pattern),
            4 * reducerCount,
            splitBytes,
            verifier.client(),
            directory),
        0,
        1,
        answers.getFirst());
  }

  private Job prepareBilling(Dataset dataset, ClusterVerifier verifier, Path directory)
      throws Exception {
    List<RowSummary> answers =
        verifier.loadExpectedSummaries(
            getWorkDirectory(),
            dataset + " 2",
            () -> List.of(ExpectedTotals.computeSummary(dataset)));
    return new Job(
        "BILLING",
        null,
        prepareExample(
            ExampleWorkload.STRINGS,
            StoragePath.parse(textUri),
            reducerCount,
            billingSplitBytes != null ? billingSplitBytes : splitBytes,
            verifier.client(),
            directory),
        BILLING_PRIORITY,
        2,
        answers.getFirst());
  }

  private static MillraceEngine prepareExample(
      ExampleWorkload workload,
      StoragePath input,
      int partitionCount,
      @Nullable Long splitBytes,
      ApiClient client,
      Path directory)
      throws Exception {
    return new MillraceEngine(
        client,
        List.of(),
        ExampleWorkload.prepareProgram(
            workload.getProgramArguments(),
            Files.createDirectory(directory.resolve(workload.name()))),
        input,
        partitionCount,
        splitBytes,
        true);
  }
}
