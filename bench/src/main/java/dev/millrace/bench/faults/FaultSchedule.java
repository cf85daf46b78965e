package dev.millrace.bench.faults;

import dev.millrace.systemtests.cluster.WorkerNode;
import dev.millrace.systemtests.cluster.WorkerNode.DiskState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Seeded kills and slowdowns, in order of their time after the job's submission. */
record FaultSchedule(List<Step> steps) {
  private static final double KILLED_FRACTION = 0.10;
  private static final double SLOWED_FRACTION = 0.05;
  private static final int SLOWDOWN = 10;
  private static final long RESTART_DELAY_MILLIS = 10_000;
  private static final List<Action> SLOWDOWNS =
      List.of(Action.SLOW_CPU, Action.SLOW_DISK, Action.SLOW_LINK);

  enum Action {
    KILL,
    RESTART,
    SLOW_CPU,
    SLOW_DISK,
    SLOW_LINK
  }

  record Step(long offsetMillis, int workerIndex, Action action) {}

  /** Each fault has its own worker and a uniformly distributed time below {@code windowMillis}. */
  static FaultSchedule draw(FaultScenario scenario, int workerCount, long windowMillis, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Integer> workers = new ArrayList<>(IntStream.range(0, workerCount).boxed().toList());
    Collections.shuffle(workers, random);
    List<Step> steps = new ArrayList<>();
    for (int i = 0; scenario.hasSlowdowns && i < Math.round(SLOWED_FRACTION * workerCount); i++) {
      steps.add(
          new Step(
              (long) (random.nextDouble() * windowMillis),
              workers.removeLast(),
              SLOWDOWNS.get(Math.floorMod(seed + i, SLOWDOWNS.size()))));
    }
    for (int i = 0; scenario.hasKills && i < Math.round(KILLED_FRACTION * workerCount); i++) {
      Step kill =
          new Step((long) (random.nextDouble() * windowMillis), workers.removeLast(), Action.KILL);
      steps.add(kill);
      steps.add(
          new Step(kill.offsetMillis() + RESTART_DELAY_MILLIS, kill.workerIndex(), Action.RESTART));
    }
    steps.sort(Comparator.comparingLong(Step::offsetMillis));
    return new FaultSchedule(steps);
  }

  /** Applies each step at its time, until {@code jobEnded} opens. Returns the applied steps. */
  List<Step> applySteps(List<WorkerNode> workers, WorkerLimits limits, CountDownLatch jobEnded)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Step> applied = new ArrayList<>();
    for (Step step : steps) {
      if (jobEnded.await(
          startNanos + step.offsetMillis() * 1_000_000 - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        break;
      }
      applied.add(
          new Step(
              (System.nanoTime() - startNanos) / 1_000_000, step.workerIndex(), step.action()));
      WorkerNode worker = workers.get(step.workerIndex());
      switch (step.action()) {
        case KILL -> worker.kill();
        case RESTART -> worker.restart(DiskState.EMPTY);
        case SLOW_CPU -> worker.getResources().limitCpu(limits.coreCount() / SLOWDOWN);
        case SLOW_DISK ->
            worker.getResources().limitDiskWrites(limits.diskBytesPerSecond() / SLOWDOWN);
        case SLOW_LINK ->
            worker.getShuffleLink().setBytesPerSecond(limits.linkBytesPerSecond() / SLOWDOWN);
      }
    }
    return applied;
  }
}
