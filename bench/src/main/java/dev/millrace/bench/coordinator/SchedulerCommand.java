package dev.millrace.bench.coordinator;

import dev.millrace.coordinator.http.api.JobSubmission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the assignment rate and latency of one coordinator. */
@Command(
    name = "scheduler",
    description = "Measures one coordinator's assignment rate and latency with simulated workers.")
public final class SchedulerCommand implements Callable<Integer> {
  private static final int SMALL_JOB_MAP_COUNT = 300;
  private static final int SMALL_JOB_REDUCER_COUNT = 10;
  private static final long LATE_DELAY_NANOS = 20_000_000;

  @Option(names = "--dir", description = "Holds the log and the output.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--workers", description = "Simulated workers with one slot each.")
  private int workerCount = 10_000;

  @Option(names = "--jobs", description = "All but the first are small, and queue behind it.")
  private int jobCount = 300;

  @Option(names = "--maps", description = "Maps of the first job.")
  private int mapCount = 200_000;

  @Option(names = "--reducers", description = "Reducers of the first job.")
  private int reducerCount = 5_000;

  @Option(
      names = "--rates",
      split = ",",
      description = "Tasks a second that the workers could run; one run for each.")
  private int[] offeredRates = {10_000, 40_000};

  @Override
  public Integer call() throws IOException {
    for (int offeredRate : offeredRates) {
      try (CoordinatorNodes nodes = new CoordinatorNodes(directory, 1);
          SimulatedFleet fleet = new SimulatedFleet(1000L * workerCount / offeredRate)) {
        fleet.startWorkers(nodes, workerCount);
        nodes.submitJob("job-0", mapCount, reducerCount, 5, JobSubmission.Verify.SAMPLE);
        for (int index = 1; index < jobCount; index++) {
          nodes.submitJob(
              "job-" + index,
              SMALL_JOB_MAP_COUNT,
              SMALL_JOB_REDUCER_COUNT,
              4,
              JobSubmission.Verify.SAMPLE);
        }
        for (int index = 0; index < jobCount; index++) {
          nodes.awaitCommit("job-" + index);
        }
        printResult(offeredRate, fleet.recorder, nodes.findLeader().listProcesses().getFirst());
      }
    }
    return 0;
  }

  private static void printResult(
      int offeredRate, FleetRecorder recorder, ProcessHandle coordinator) throws IOException {
    var arrivals =
        recorder.assignments.stream()
            .mapToLong(FleetRecorder.Assignment::arrivalNanos)
            .summaryStatistics();
    double[] delayMillis =
        recorder.assignments.stream()
            .mapToDouble(assignment -> assignment.delayNanos() / 1e6)
            .sorted()
            .toArray();
    String peakMemory =
        Files.readAllLines(Path.of("/proc", Long.toString(coordinator.pid()), "status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .findFirst()
            .orElseThrow();
    System.out.printf(
        Locale.ROOT,
        "offered %d tasks/s: assigned %.0f/s; free slot to assignment p50 %.1f ms, p99 %.1f ms, max %.0f ms%n",
        offeredRate,
        arrivals.getCount() * 1e9 / (arrivals.getMax() - arrivals.getMin()),
        delayMillis[delayMillis.length / 2],
        delayMillis[(int) (delayMillis.length * 0.99)],
        delayMillis[delayMillis.length - 1]);
    System.out.printf(
        Locale.ROOT,
        "  %d attempts for %d tasks; coordinator: %d CPU s, peak RSS %d MB, sent %d MB (locations %d MB)%n",
        recorder.startedCount.get(),
        recorder.getFinishedCount(),
        coordinator.info().totalCpuDuration().orElseThrow().toSeconds(),
        Long.parseLong(peakMemory.replaceAll("\\D", "")) >> 10,
        recorder.totalBytes.sum() >> 20,
        recorder.locationBytes.sum() >> 20);
    printLateAssignments(recorder, arrivals.getMin());
  }

  private static void printLateAssignments(FleetRecorder recorder, long startNanos) {
    Map<Long, Long> countsBySecond =
        recorder.assignments.stream()
            .filter(assignment -> assignment.delayNanos() > LATE_DELAY_NANOS)
            .collect(
                Collectors.groupingBy(
                    assignment ->
                        TimeUnit.NANOSECONDS.toSeconds(assignment.arrivalNanos() - startNanos),
                    TreeMap::new,
                    Collectors.counting()));
    System.out.println("  assignments over 20 ms, by second: " + countsBySecond);
  }
}
