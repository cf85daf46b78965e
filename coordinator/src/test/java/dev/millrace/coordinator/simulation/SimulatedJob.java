package dev.millrace.coordinator.simulation;

import dev.millrace.protocol.MapFingerprint;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.storage.StoragePath;

/** A job's shape and the behavior of its user code. */
final class SimulatedJob {
  static final int MAX_ATTEMPTS = 4;
  static final StoragePath OUTPUT_PARENT = StoragePath.parse("/output");

  final String id;
  final int mapCount;
  final int reducerCount;
  final long taskMillis;
  final boolean nondeterministic;
  final boolean alwaysFailing;
  final boolean skipsRecords;
  final JobRequest request;
  final long extraOutputBytes;
  final JobChecker checker = new JobChecker(this);
  private final EventLoop loop;
  private final double failureRate;
  private final int[] failureCounts;

  SimulatedJob(Simulation simulation, String id, Scenario scenario) {
    int workerCount = scenario.workerCount();
    this.id = id;
    loop = simulation.loop;
    mapCount = 1 + loop.random.nextInt(4 + 2 * scenario.getMapFactor() * workerCount);
    reducerCount = loop.random.nextInt(5 + workerCount / 10);
    taskMillis = loop.drawMillis(scenario.largeJobs() ? 1_000 : 20, 1_500);
    extraOutputBytes = scenario.largeJobs() ? 1 << 20 : 0;
    nondeterministic = loop.drawBoolean(0.25);
    alwaysFailing = loop.drawBoolean(0.05);
    skipsRecords = loop.drawBoolean(0.2);
    failureRate = loop.drawRate(0.4);
    failureCounts = new int[mapCount + reducerCount];
    StoragePath input = StoragePath.parse("/input/" + id);
    simulation.files.createUserFile(input, new byte[mapCount]);
    request =
        JobRequest.newBuilder()
            .setJobId(id)
            .addInputUris(input.toString())
            .setOutputUri(getOutput().toString())
            .setSplitBytes(1)
            .setReducerCount(reducerCount)
            .setPriority(loop.random.nextInt(3))
            .setMaxAttempts(MAX_ATTEMPTS)
            .setBackupsEnabled(loop.drawBoolean(0.8))
            .setMaxBadRecords(skipsRecords ? mapCount : 0)
            .build();
  }

  StoragePath getOutput() {
    return OUTPUT_PARENT.resolve(id);
  }

  int getPartCount() {
    return reducerCount == 0 ? mapCount : reducerCount;
  }

  boolean writesOutput(AttemptId attempt) {
    return reducerCount == 0 || attempt.getKind() == TaskKind.REDUCE;
  }

  long computeExpectedDigest(int mapIndex) {
    return MapFingerprint.computeTerm(mapIndex, id.hashCode());
  }

  /** A nondeterministic map has three versions, so an old one can recur. */
  long drawDigest(int mapIndex) {
    return computeExpectedDigest(mapIndex) + (nondeterministic ? loop.random.nextInt(3) : 0);
  }

  /** Unless the job always fails, no task fails as often as the retry limit. */
  boolean drawUserFailure(AttemptId attempt) {
    int index = attempt.getTaskIndex() + (attempt.getKind() == TaskKind.MAP ? 0 : mapCount);
    if (alwaysFailing && index == failureCounts.length - 1) {
      return true;
    }
    return loop.drawBoolean(failureRate) && ++failureCounts[index] < MAX_ATTEMPTS;
  }
}
