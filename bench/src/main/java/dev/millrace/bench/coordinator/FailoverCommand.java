package dev.millrace.bench.coordinator;

import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures how soon a standby schedules after the leader is killed, and what it repeats. */
@Command(
    name = "failover",
    description =
        "Kills the leader during a job's maps, then during its reduces, with simulated workers.")
public final class FailoverCommand implements Callable<Integer> {
  @Option(names = "--dir", description = "Holds the log and the output.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--workers", description = "Simulated workers; at most half of --reducers.")
  private int workerCount = 1_000;

  @Option(names = "--maps", description = "Maps of the job.")
  private int mapCount = 20_000;

  @Option(names = "--reducers", description = "Reducers of the job.")
  private int reducerCount = 2_000;

  @Option(names = "--task-millis", description = "The mean duration of a task.")
  private long taskMillis = 500;

  @Override
  public Integer call() throws IOException {
    try (CoordinatorNodes nodes = new CoordinatorNodes(directory, 3);
        SimulatedFleet fleet = new SimulatedFleet(taskMillis)) {
      fleet.startWorkers(nodes, workerCount);
      // Verification repeats one finished task of each stage, which would count as a rerun.
      nodes.submitJob("job", mapCount, reducerCount, 4, JobSubmission.Verify.OFF);
      killLeader(nodes, fleet, mapCount / 2);
      killLeader(nodes, fleet, mapCount + reducerCount / 20);
      JobStatus status = nodes.awaitCommit("job");
      System.out.printf(
          Locale.ROOT,
          "committed after %.1f s: %d attempts for %d tasks, %d reruns of finished tasks%n",
          status.summary().elapsedMillis() / 1e3,
          fleet.recorder.startedCount.get(),
          mapCount + reducerCount,
          fleet.recorder.rerunCount.get());
    }
    return 0;
  }

  private static void killLeader(CoordinatorNodes nodes, SimulatedFleet fleet, int finishedCount) {
    FleetRecorder recorder = fleet.recorder;
    NodeProcess leader = nodes.findLeader();
    Polling.waitUntil(
        finishedCount + " tasks have finished", () -> recorder.getFinishedCount() >= finishedCount);
    Map<Integer, Long> epochStarts = recorder.firstAssignmentNanosByEpoch;
    int epochCount = epochStarts.size();
    long killNanos = System.nanoTime();
    leader.kill();
    int assignedCount = recorder.startedCount.get();
    // Groups can assign all reducers in one wave, which would leave the standby nothing to assign.
    fleet.discardAttemptsOfOneWorker();
    Polling.waitUntil("a standby schedules", () -> epochStarts.size() > epochCount);
    System.out.printf(
        Locale.ROOT,
        "leader killed after %d tasks, with %d assigned: a standby scheduled %.2f s later%n",
        finishedCount,
        assignedCount,
        (Collections.max(epochStarts.values()) - killNanos) / 1e9);
  }
}
