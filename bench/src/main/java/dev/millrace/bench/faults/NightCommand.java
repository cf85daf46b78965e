package dev.millrace.bench.faults;

import dev.millrace.bench.faults.Testbed.Input;
import dev.millrace.bench.faults.Testbed.JobSpec;
import dev.millrace.bench.faults.Testbed.SubmittedJob;
import dev.millrace.cli.client.ApiClient;
import dev.millrace.coordinator.core.view.ClusterMetrics;
import dev.millrace.coordinator.core.view.JobSummary;
import dev.millrace.systemtests.client.ClusterClient;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs 300 jobs of eight users, of which the largest tenth read 95% of the bytes, beside billing.
 */
@Command(
    name = "night",
    description =
        "Runs a night of 300 jobs beside top-priority billing, and compares their times with their times alone.")
public final class NightCommand implements Callable<Integer> {
  private static final int SMALL_JOB_COUNT = 240;
  private static final int MEDIUM_JOB_COUNT = 30;
  private static final int LARGE_JOB_COUNT = 30;
  private static final int MEDIUM_FILE_COUNT = 20;
  private static final int LARGE_FILE_COUNT = 532;
  private static final int BILLING_JOB_COUNT = 3;
  private static final int USER_COUNT = 8;
  private static final int NORMAL_PRIORITY = 4;
  private static final int BILLING_PRIORITY = 9;
  private static final long FILE_BYTES = 2 << 20;
  private static final int FILES_PER_SPLIT = 2;
  private static final int FILES_PER_REDUCER = 20;
  private static final int SOLO_RUN_COUNT = 5;

  /** Jobs arrive within this fraction of the night, so a backlog forms. */
  private static final double ARRIVAL_FRACTION = 0.8;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  private record Arrival(double offsetSeconds, String name, ApiClient user, JobSpec spec) {}

  @Option(names = "--workers", description = "Workers, each with two slots.")
  int workerCount = Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 8);

  @Option(
      names = "--seconds",
      description = "The time for which the jobs' arithmetic occupies all slots.")
  double nightSeconds = 90;

  @Option(names = "--seed", description = "The seed of the input and the arrivals.")
  long seed = 1;

  @Option(names = "--dir", description = "For input, output and the workers' data.")
  Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws Exception {
    try (Testbed testbed =
        new Testbed(
            directory,
            ClusterSpec.ofWorkers(workerCount, 2).withTaskMemory("512m"),
            WeightedJob.ROLLUP)) {
      Input oneFile = testbed.generateInput(FILE_BYTES, 1, seed);
      int totalFileCount =
          SMALL_JOB_COUNT
              + MEDIUM_JOB_COUNT * MEDIUM_FILE_COUNT
              + LARGE_JOB_COUNT * LARGE_FILE_COUNT;
      int roundCount =
          WeightedJob.calibrateRoundCount(
              nightSeconds * workerCount * 2, totalFileCount * oneFile.eventCount());
      JobSpec small = describeJob(oneFile, 1, roundCount, NORMAL_PRIORITY);
      JobSpec medium =
          describeJob(
              testbed.generateInput(MEDIUM_FILE_COUNT * FILE_BYTES, MEDIUM_FILE_COUNT, seed),
              MEDIUM_FILE_COUNT,
              roundCount,
              NORMAL_PRIORITY);
      JobSpec large =
          describeJob(
              testbed.generateInput(LARGE_FILE_COUNT * FILE_BYTES, LARGE_FILE_COUNT, seed),
              LARGE_FILE_COUNT,
              roundCount,
              NORMAL_PRIORITY);
      JobSpec billing = describeJob(large.input(), LARGE_FILE_COUNT, roundCount, BILLING_PRIORITY);
      double billingAloneMillis = measureAlone(testbed, billing);
      double smallAloneMillis = measureAlone(testbed, small);
      List<Arrival> arrivals = drawArrivals(testbed, small, medium, large, billing);

      AtomicBoolean ended = new AtomicBoolean();
      var utilization =
          CompletableFuture.supplyAsync(
              () -> sampleUtilization(testbed.getCluster().getClient(), ended),
              Thread::startVirtualThread);
      Instant start = Instant.now();
      List<SubmittedJob> jobs = new ArrayList<>();
      for (Arrival arrival : arrivals) {
        Polling.sleep(
            Instant.now().until(start.plusMillis((long) (arrival.offsetSeconds() * 1e3))));
        jobs.add(testbed.submitJob(arrival.user(), arrival.name(), arrival.spec()));
      }
      for (SubmittedJob job : jobs) {
        testbed.awaitCommit(job);
      }
      ended.set(true);
      long elapsedSeconds = start.until(Instant.now()).toSeconds();
      for (SubmittedJob job : jobs) {
        testbed.verifyAndDeleteOutput(job);
      }

      System.out.printf(
          Locale.ROOT,
          "%d jobs on %d slots in %d s; every output verified%n",
          jobs.size(),
          workerCount * 2,
          elapsedSeconds);
      System.out.printf(
          Locale.ROOT,
          "slots busy under backlog: %.1f%% (%d samples)%n",
          100 * utilization.join().getAverage(),
          utilization.join().getCount());
      printSlowdown(testbed, "billing", jobs, billing, billingAloneMillis);
      printSlowdown(testbed, "small", jobs, small, smallAloneMillis);
      System.out.println(testbed.getCluster().getClient().getMetrics().attempts());
    }
    return 0;
  }

  private static JobSpec describeJob(Input input, int fileCount, int roundCount, int priority) {
    return new JobSpec(
        input,
        roundCount,
        FILES_PER_SPLIT * FILE_BYTES * 11 / 10,
        Math.ceilDiv(fileCount, FILES_PER_REDUCER),
        priority,
        true);
  }

  private List<Arrival> drawArrivals(
      Testbed testbed, JobSpec small, JobSpec medium, JobSpec large, JobSpec billing) {
    SplittableRandom random = new SplittableRandom(seed);
    List<ApiClient> users =
        IntStream.range(0, USER_COUNT).mapToObj(i -> testbed.createUser("analyst" + i)).toList();
    double windowSeconds = ARRIVAL_FRACTION * nightSeconds;
    List<Arrival> arrivals = new ArrayList<>();
    Stream.of(
            Collections.nCopies(SMALL_JOB_COUNT, small),
            Collections.nCopies(MEDIUM_JOB_COUNT, medium),
            Collections.nCopies(LARGE_JOB_COUNT - BILLING_JOB_COUNT, large))
        .flatMap(List::stream)
        .forEach(
            spec ->
                arrivals.add(
                    new Arrival(
                        random.nextDouble(windowSeconds),
                        "report",
                        users.get(random.nextInt(USER_COUNT)),
                        spec)));
    for (int i = 1; i <= BILLING_JOB_COUNT; i++) {
      arrivals.add(
          new Arrival(
              windowSeconds * i / BILLING_JOB_COUNT,
              "billing",
              testbed.getAdministrator(),
              billing));
    }
    arrivals.sort(Comparator.comparingDouble(Arrival::offsetSeconds));
    return arrivals;
  }

  /** Returns the median time of {@code spec} on the idle cluster, in milliseconds. */
  private static double measureAlone(Testbed testbed, JobSpec spec) throws IOException {
    double[] millis = new double[SOLO_RUN_COUNT];
    for (int i = 0; i < millis.length; i++) {
      SubmittedJob job = testbed.submitJob(testbed.getAdministrator(), "alone", spec);
      millis[i] = (double) testbed.awaitCommit(job).summary().elapsedMillis();
      testbed.verifyAndDeleteOutput(job);
    }
    Arrays.sort(millis);
    return millis[millis.length / 2];
  }

  /** Samples the fraction of busy slots whenever more tasks are pending than there are slots. */
  private static DoubleSummaryStatistics sampleUtilization(
      ClusterClient client, AtomicBoolean ended) {
    DoubleSummaryStatistics samples = new DoubleSummaryStatistics();
    while (!ended.get()) {
      ClusterMetrics metrics = client.getMetrics();
      if (metrics.pendingTasks() > metrics.totalSlots()) {
        samples.accept(Math.min(1, (double) metrics.busySlots() / metrics.totalSlots()));
      }
      Polling.sleep(SAMPLE_INTERVAL);
    }
    return samples;
  }

  /**
   * Prints the slowdown of all jobs of {@code spec}, and of those that no higher priority
   * overlapped.
   */
  private static void printSlowdown(
      Testbed testbed, String label, List<SubmittedJob> jobs, JobSpec spec, double aloneMillis)
      throws IOException {
    List<JobSummary> selected = new ArrayList<>();
    List<JobSummary> preemptors = new ArrayList<>();
    for (SubmittedJob job : jobs) {
      if (job.spec().equals(spec)) {
        selected.add(testbed.awaitCommit(job).summary());
      } else if (job.spec().priority() > spec.priority()) {
        preemptors.add(testbed.awaitCommit(job).summary());
      }
    }
    printPercentiles(label, selected, aloneMillis);
    if (selected.removeIf(job -> preemptors.stream().anyMatch(other -> overlapsInTime(job, other)))
        && !selected.isEmpty()) {
      printPercentiles(label + ", outside billing", selected, aloneMillis);
    }
  }

  private static boolean overlapsInTime(JobSummary first, JobSummary second) {
    return first.submitEpochMillis() < second.submitEpochMillis() + second.elapsedMillis()
        && second.submitEpochMillis() < first.submitEpochMillis() + first.elapsedMillis();
  }

  private static void printPercentiles(String label, List<JobSummary> jobs, double aloneMillis) {
    double[] ratios =
        jobs.stream().mapToDouble(job -> job.elapsedMillis() / aloneMillis).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%s (%d jobs, %.2f s alone): median %.2fx, p99 %.2fx, worst %.2fx%n",
        label,
        ratios.length,
        aloneMillis / 1e3,
        ratios[ratios.length / 2],
        ratios[Math.ceilDiv(ratios.length * 99, 100) - 1],
        ratios[ratios.length - 1]);
  }
}
