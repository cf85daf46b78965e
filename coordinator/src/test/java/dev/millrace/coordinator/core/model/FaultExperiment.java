package dev.millrace.coordinator.core.model;

import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Prints the submit-to-commit times of a 100-worker job under seeded faults, in virtual time. It
 * runs only when it is named with {@code -Dtest}. With {@code -Dtimeline=WORKLOAD,FAULTS,SEED} it
 * prints one run's attempts instead. {@code -DfailReplicas} disables the copies of map outputs.
 */
class FaultExperiment {
  private static final int WORKER_COUNT = 100;
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 20);
  private static final int SLOWDOWN = 10;
  private static final long RESTART_DELAY_MILLIS = 10_000;

  private enum Workload {
    ROLLUP,
    FULL_SHUFFLE,

    /** Calibrated to {@code bench/run faults --job regroup}. */
    REGROUP
  }

  private enum Faults {
    NONE,
    SLOW,
    SLOW_WITHOUT_BACKUPS,
    SLOW_AND_KILLED,
    SLOW_AND_FROZEN
  }

  @Test
  void printJobTimes() {
    String[] arguments = System.getProperty("timeline", "").split(",", -1);
    if (arguments.length == 3) {
      runJob(
          Workload.valueOf(arguments[0]),
          Faults.valueOf(arguments[1]),
          Integer.parseInt(arguments[2]),
          System.out::println);
      return;
    }
    for (Workload workload : Workload.values()) {
      RunTable table = new RunTable(workload.name(), SEED_COUNT);
      for (Faults faults : Faults.values()) {
        table.printRow(faults.name(), seed -> runJob(workload, faults, seed, _ -> {}));
      }
    }
  }

  private static JobStatus runJob(
      Workload workload, Faults faults, int seed, Consumer<AttemptView> timelineConsumer) {
    ModelCluster cluster = new ModelCluster(CoreConfig.DEFAULT, seed);
    cluster.linkBytesPerMilli = 10_000;
    cluster.addWorkers(WORKER_COUNT, 1);
    ModelJob background = new ModelJob("background", 50 * WORKER_COUNT, 1);
    background.request.setPriority(1);
    cluster.submitJob(background);
    cluster.runFor(1_500);

    ModelJob job = new ModelJob("seed-" + seed, 10 * WORKER_COUNT, WORKER_COUNT);
    job.request.setBackupsEnabled(faults != Faults.SLOW_WITHOUT_BACKUPS);
    job.replicasSucceed = !Boolean.getBoolean("failReplicas");
    job.noise = 0.1;
    job.warmUpMillis = 1_500;
    boolean rollup = workload == Workload.ROLLUP;
    job.mapCpuMillis = rollup ? 2_500 : 1_700;
    job.mapDiskMillis = rollup ? 100 : 300;
    job.reduceCpuMillis = rollup ? 800 : 4_000;
    job.reduceDiskMillis = rollup ? 50 : 500;
    job.segmentBytes = rollup ? 5_000 : 30_000;
    if (workload == Workload.REGROUP) {
      applyBenchmarkCosts(cluster, job);
    }
    if (faults != Faults.NONE) {
      long windowMillis = workload == Workload.REGROUP ? 40_000 : 30_000;
      scheduleFaults(cluster, faults, windowMillis, new SplittableRandom(seed));
    }
    JobStatus status = cluster.runJob(job);
    cluster.getTimeline(job).forEach(timelineConsumer);
    return status;
  }

  /** The benchmark limits only what a link sends and a disk writes, and transfers cost CPU time. */
  private static void applyBenchmarkCosts(ModelCluster cluster, ModelJob job) {
    cluster.inboundRate = worker -> 32_000 / worker.cpuSlowdown;
    cluster.outboundRate =
        worker -> Math.min(8_400 / worker.linkSlowdown, 32_000 / worker.cpuSlowdown);
    cluster.replicaWriteRate = worker -> 10_500 / worker.diskSlowdown;
    job.noise = 0.04;
    job.warmUpMillis = 0;
    job.mapCpuMillis = 2_650;
    job.mapDiskMillis = 450;
    job.reduceCpuMillis = 3_650;
    job.reduceDiskMillis = 0;
    job.segmentBytes = 45_000;
  }

  private static void scheduleFaults(
      ModelCluster cluster, Faults faults, long windowMillis, SplittableRandom random) {
    List<ModelWorker> victims = new ArrayList<>(cluster.workers);
    Collections.shuffle(victims, random);
    for (int count = 0; count < WORKER_COUNT / 20; count++) {
      ModelWorker worker = victims.removeLast();
      List<Runnable> kinds =
          List.of(
              () -> worker.cpuSlowdown = SLOWDOWN,
              () -> worker.diskSlowdown = SLOWDOWN,
              () -> worker.linkSlowdown = SLOWDOWN);
      cluster.scheduleAction(
          random.nextLong(windowMillis), kinds.get(random.nextInt(kinds.size())));
    }
    if (faults == Faults.SLOW_AND_KILLED || faults == Faults.SLOW_AND_FROZEN) {
      for (ModelWorker worker : victims.subList(0, WORKER_COUNT / 10)) {
        long delayMillis = random.nextLong(windowMillis);
        // A frozen worker closes no connection, like a machine that loses power.
        cluster.scheduleAction(
            delayMillis,
            faults == Faults.SLOW_AND_KILLED ? worker::killProcess : () -> worker.paused = true);
        cluster.scheduleAction(
            delayMillis + RESTART_DELAY_MILLIS,
            () -> {
              worker.killProcess();
              worker.restartProcess(false);
            });
      }
    }
  }
}
