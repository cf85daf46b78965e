package dev.millrace.coordinator.core.model;

import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.message.VerifyMode;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Prints the submit-to-commit times of jobs on a {@link DiskBoundCluster} under seeded faults, in
 * virtual time. It runs only when it is named with {@code -Dtest}. With {@code
 * -Dtimeline=WORKLOAD,FAULTS,SEED} it prints one run's attempts instead. {@code -Dworkloads=REGEX}
 * selects workloads.
 */
class DiskBoundExperiment {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 10);

  private enum Workload {
    ROLLUP_1(19_500),
    ROLLUP_4(21_000),
    ROLLUP_16(24_000),
    PARQUET(4_000),
    SHUFFLE_20(13_000),
    SHUFFLE_80(9_500),
    SHUFFLE_WITH_OUTPUT(23_000),
    SATURATED(60_000);

    /** The approximate duration of a healthy run, within which the faults fall. */
    private final long healthyMillis;

    Workload(long healthyMillis) {
      this.healthyMillis = healthyMillis;
    }
  }

  private enum Faults {
    NONE,
    CPU,
    DISK,
    LINK,
    OUTBOUND_LINK,
    INBOUND_LINK,
    POWER_LOSS_AND_SLOW,
    STALLS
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
      if (!workload.name().matches(System.getProperty("workloads", ".*"))) {
        continue;
      }
      RunTable table = new RunTable(workload.name(), SEED_COUNT);
      for (Faults faults : Faults.values()) {
        table.printRow(faults.name(), seed -> runJob(workload, faults, seed, _ -> {}));
      }
    }
  }

  private static JobStatus runJob(
      Workload workload, Faults faults, int seed, Consumer<Object> timelineConsumer) {
    DiskBoundCluster model = new DiskBoundCluster(seed);
    String id = "seed-" + seed;
    ModelJob job =
        switch (workload) {
          case ROLLUP_1 -> model.createRollup(id, 1);
          case ROLLUP_4 -> model.createRollup(id, 4);
          case ROLLUP_16 -> model.createRollup(id, 16);
          case PARQUET -> model.createParquetRollup(id);
          case SATURATED -> model.createSaturatingShuffle(id, 800, 320);
          case SHUFFLE_20 -> model.createFullShuffle(id, 20);
          case SHUFFLE_80, SHUFFLE_WITH_OUTPUT -> model.createFullShuffle(id, 80);
        };
    job.request.setVerify(VerifyMode.VERIFY_SAMPLE);
    job.outputBytes =
        workload == Workload.SHUFFLE_WITH_OUTPUT ? 160 << 20 : Math.max(1 << 20, job.outputBytes);
    long windowMillis = workload.healthyMillis;
    if (faults == Faults.STALLS) {
      model.scheduleStalls();
    } else if (faults == Faults.POWER_LOSS_AND_SLOW) {
      model.scheduleSlowness(
          DiskBoundCluster.Slowness.valueOf(List.of("CPU", "DISK", "LINK").get(seed % 3)),
          model.drawMillis(windowMillis));
      model.schedulePowerLoss(windowMillis - model.drawMillis(3_000));
      model.schedulePowerLoss(model.drawMillis(windowMillis));
    } else if (faults != Faults.NONE) {
      model.scheduleSlowness(
          DiskBoundCluster.Slowness.valueOf(faults.name()),
          seed % 3 == 0 ? 0 : model.drawMillis(windowMillis));
    }
    JobStatus status = model.cluster.runJob(job);
    model.cluster.getTimeline(job).forEach(timelineConsumer);
    model.cluster.diagnostics.forEach(timelineConsumer);
    timelineConsumer.accept("Refused: " + status.attempts().refusedExtraWork());
    return status;
  }
}
