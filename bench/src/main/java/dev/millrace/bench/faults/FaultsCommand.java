package dev.millrace.bench.faults;

import dev.millrace.bench.faults.Testbed.Input;
import dev.millrace.bench.faults.Testbed.JobSpec;
import dev.millrace.bench.faults.Testbed.SubmittedJob;
import dev.millrace.coordinator.core.view.AttemptCounts;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.http.api.Json;
import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.systemtests.cluster.ClusterSpec;
import dev.millrace.systemtests.cluster.TestCluster;
import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.cluster.WorkerResources;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times one job beside lower-priority jobs while workers are killed and slowed. */
@Command(
    name = "faults",
    description =
        "Times a job of 10 maps and 1 reducer for each worker while a tenth of the workers are killed and a twentieth are slowed tenfold. Needs root on Linux.")
public final class FaultsCommand implements Callable<Integer> {
  private static final int MAPS_PER_WORKER = 10;
  private static final int MAIN_PRIORITY = 8;
  private static final int BACKGROUND_PRIORITY = 2;
  private static final int BACKGROUND_JOB_COUNT = 2;

  /** The main job's size in multiples of a background job's. */
  private static final int BACKGROUND_SIZE_RATIO = 20;

  /** The rest is for the coordinator, the links and the loop devices. */
  private static final double WORKER_CPU_FRACTION = 0.75;

  private static final long DISK_BYTES = 4L << 30;

  /** One run, as saved in the results directory. CPU time includes the background jobs'. */
  private record Trial(
      FaultScenario scenario,
      long seed,
      double cpuSeconds,
      List<FaultSchedule.Step> faults,
      JobStatus status,
      List<AttemptView> timeline) {
    double getSeconds() {
      return status.summary().elapsedMillis() / 1e3;
    }
  }

  @Option(names = "--job", description = "rollup or regroup.")
  WeightedJob job = WeightedJob.ROLLUP;

  @Option(names = "--workers", description = "Workers, each with one slot.")
  int workerCount = 100;

  @Option(
      names = "--worker-cores",
      description =
          "Each worker's CPU quota. Default: an equal share of three quarters of the cores.")
  @Nullable Double workerCoreCount;

  @Option(names = "--disk-rate", description = "Bytes that a worker's disk writes each second.")
  String diskRate = "10m";

  @Option(names = "--link-rate", description = "Bytes that a worker serves each second.")
  String linkRate = "8m";

  @Option(names = "--task-memory", description = "The memory of a slot.")
  String taskMemory = "256m";

  @Option(names = "--size-per-worker", description = "Input bytes for each worker.")
  String sizePerWorker = "40m";

  @Option(
      names = "--seconds",
      description = "The time for which the job's arithmetic occupies all workers.")
  double workSeconds = 25;

  @Option(
      names = "--runs",
      split = ",",
      paramLabel = "SCENARIO=N",
      description =
          "Runs of each scenario, which alternate: healthy, slow and faults, each also with _no_backups. Each run has its own seed.",
      defaultValue = "healthy=5,healthy_no_backups=3,slow=5,slow_no_backups=3,faults=20")
  Map<FaultScenario, Integer> runCounts = new LinkedHashMap<>();

  @Option(names = "--seed", description = "The seed of the input and of the first run's faults.")
  long firstSeed = 1;

  @Option(names = "--dir", description = "For input, output and the workers' disk images.")
  Path directory = Path.of("/dev/shm");

  @Option(names = "--results", description = "For each run's faults, status and timeline as JSON.")
  Path resultsDirectory = Path.of("target/bench-faults");

  private final List<Trial> trials = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    Optional<String> obstacle =
        WorkerResources.findUnavailableReason(Files.createDirectories(resultsDirectory));
    if (obstacle.isPresent()) {
      System.err.println("Cannot limit the workers: " + obstacle.get());
      return 2;
    }
    runCounts.merge(FaultScenario.HEALTHY, 1, Math::max);
    ClusterSpec spec =
        ClusterSpec.ofWorkers(workerCount, 1).withTaskMemory(taskMemory).withOwnDisks(DISK_BYTES);
    try (Testbed testbed = new Testbed(directory, spec, job)) {
      long inputBytes = ByteSizes.parseBytes(sizePerWorker) * workerCount;
      Input input = testbed.generateInput(inputBytes, MAPS_PER_WORKER * workerCount, firstSeed);
      Input backgroundInput =
          testbed.generateInput(inputBytes / BACKGROUND_SIZE_RATIO, workerCount, firstSeed + 1);
      int roundCount =
          WeightedJob.calibrateRoundCount(
              workSeconds * workerCount * getLimits().coreCount(), input.eventCount());
      JobSpec background =
          describeJob(backgroundInput, roundCount, workerCount, BACKGROUND_PRIORITY, true);
      for (int i = 0; i < 2; i++) {
        SubmittedJob warmUp =
            testbed.submitJob(
                testbed.getAdministrator(),
                "warm-up",
                describeJob(
                    input, roundCount / 50, MAPS_PER_WORKER * workerCount, MAIN_PRIORITY, false));
        testbed.awaitCommit(warmUp);
        testbed.verifyAndDeleteOutput(warmUp);
      }
      restoreWorkers(testbed.getCluster());
      for (int round = 0; round < Collections.max(runCounts.values()); round++) {
        for (FaultScenario scenario : FaultScenario.values()) {
          if (round < runCounts.getOrDefault(scenario, 0)) {
            JobSpec main =
                describeJob(
                    input,
                    roundCount,
                    MAPS_PER_WORKER * workerCount,
                    MAIN_PRIORITY,
                    scenario.hasBackups);
            recordTrial(runTrial(testbed, main, background, scenario, firstSeed + round));
          }
        }
      }
    }
    printSummary();
    return 0;
  }

  private WorkerLimits getLimits() {
    double defaultCoreCount =
        Math.min(1, WORKER_CPU_FRACTION * Runtime.getRuntime().availableProcessors() / workerCount);
    return new WorkerLimits(
        Objects.requireNonNullElse(workerCoreCount, defaultCoreCount),
        ByteSizes.parseBytes(diskRate),
        ByteSizes.parseBytes(linkRate));
  }

  /** Returns a job with one map for each file: a split holds one file, but not two. */
  private static JobSpec describeJob(
      Input input, int roundCount, int fileCount, int priority, boolean hasBackups) {
    long splitBytes = input.byteCount() / fileCount * 11 / 10;
    return new JobSpec(
        input,
        roundCount,
        splitBytes,
        Math.max(1, fileCount / MAPS_PER_WORKER),
        priority,
        hasBackups);
  }

  private Trial runTrial(
      Testbed testbed, JobSpec main, JobSpec background, FaultScenario scenario, long seed)
      throws Exception {
    TestCluster cluster = testbed.getCluster();
    long windowMillis =
        trials.isEmpty()
            ? 0
            : (long) (computeMedian(FaultScenario.HEALTHY, Trial::getSeconds) * 1e3);
    FaultSchedule schedule = FaultSchedule.draw(scenario, workerCount, windowMillis, seed);
    double startCpuSeconds = readCpuSeconds(cluster);
    List<SubmittedJob> jobs = new ArrayList<>();
    for (int i = 0; i < BACKGROUND_JOB_COUNT; i++) {
      jobs.add(testbed.submitJob(testbed.getAdministrator(), "background", background));
    }
    Polling.waitUntil(
        "a background job has started",
        () -> cluster.getClient().getStatus(jobs.getFirst().id()).attempts().started() > 0);

    jobs.add(testbed.submitJob(testbed.getAdministrator(), "main", main));
    CountDownLatch jobEnded = new CountDownLatch(1);
    var appliedSteps =
        new FutureTask<>(() -> schedule.applySteps(cluster.getWorkers(), getLimits(), jobEnded));
    Thread.startVirtualThread(appliedSteps);
    JobStatus status = testbed.awaitCommit(jobs.getLast());
    jobEnded.countDown();
    List<FaultSchedule.Step> faults = appliedSteps.get();

    restoreWorkers(cluster);
    for (SubmittedJob submitted : jobs) {
      testbed.awaitCommit(submitted);
      testbed.verifyAndDeleteOutput(submitted);
    }
    return new Trial(
        scenario,
        seed,
        readCpuSeconds(cluster) - startCpuSeconds,
        faults,
        status,
        cluster.getClient().listAttempts(jobs.getLast().id()));
  }

  private void restoreWorkers(TestCluster cluster) throws IOException {
    for (WorkerNode worker : cluster.getWorkers()) {
      getLimits().applyTo(worker);
    }
    cluster.startStoppedNodes();
  }

  private static double readCpuSeconds(TestCluster cluster) throws IOException {
    double seconds = 0;
    for (WorkerNode worker : cluster.getWorkers()) {
      seconds += worker.getResources().readCpuSeconds();
    }
    return seconds;
  }

  private void recordTrial(Trial trial) throws IOException {
    trials.add(trial);
    String name = (job + "-" + trial.scenario() + "-" + trial.seed()).toLowerCase(Locale.ROOT);
    Files.write(resultsDirectory.resolve(name + ".json"), Json.formatBytes(trial));
    AttemptCounts attempts = trial.status().attempts();
    System.out.printf(
        Locale.ROOT,
        "%s: %.1f s, %.0f CPU s, %d attempts, %d reruns, %d backups (%d won, %.1f%% of slot time)%n",
        name,
        trial.getSeconds(),
        trial.cpuSeconds(),
        attempts.started(),
        attempts.reruns(),
        attempts.backups(),
        attempts.backupsWon(),
        100.0 * attempts.backupSlotMillis() / attempts.slotMillis());
  }

  private void printSummary() {
    double healthySeconds = computeMedian(FaultScenario.HEALTHY, Trial::getSeconds);
    System.out.printf(
        Locale.ROOT,
        "%n%d workers of %.2f cores; every output verified; ratios are to the healthy median%n",
        workerCount,
        getLimits().coreCount());
    System.out.println(
        "| Scenario | Runs | Median s | Median | Worst | CPU s |\n|---|---|---|---|---|---|");
    for (FaultScenario scenario : FaultScenario.values()) {
      double[] seconds = listSortedValues(scenario, Trial::getSeconds);
      if (seconds.length > 0) {
        double median = computeMedian(scenario, Trial::getSeconds);
        System.out.printf(
            Locale.ROOT,
            "| %s | %d | %.1f | %.2fx | %.2fx | %.0f |%n",
            scenario,
            seconds.length,
            median,
            median / healthySeconds,
            seconds[seconds.length - 1] / healthySeconds,
            computeMedian(scenario, Trial::cpuSeconds));
      }
    }
  }

  private double computeMedian(FaultScenario scenario, ToDoubleFunction<Trial> measure) {
    double[] values = listSortedValues(scenario, measure);
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }

  private double[] listSortedValues(FaultScenario scenario, ToDoubleFunction<Trial> measure) {
    return trials.stream()
        .filter(trial -> trial.scenario() == scenario)
        .mapToDouble(measure)
        .sorted()
        .toArray();
  }
}
