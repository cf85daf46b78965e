package dev.millrace.coordinator.core.model;

import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.message.VerifyMode;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Prints the submit-to-commit times of jobs on a {@link DiskBoundCluster} under seeded faults, in
 * virtual time. It runs only when it is named with {@code -Dtest}. With {@code
 * -Dtimeline=WORKLOAD,FAULTS,SEED} it prints one run's attempts instead.
 */
class DiskBoundExperiment {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 10);

  private enum Workload {
    ROLLUP_1,
    ROLLUP_4,
    ROLLUP_16,
    SHUFFLE_20,
    SHUFFLE_80
  }

  private enum Faults {
    NONE,
    CPU,
    DISK,
    LINK,
    OUTBOUND_LINK,
    INBOUND_LINK,
    POWER_LOSS_AND_SLOW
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
    DiskBoundCluster model = new DiskBoundCluster(seed);
    String id = "seed-" + seed;
    ModelJob job =
        switch (workload) {
          case ROLLUP_1 -> model.createRollup(id, 1);
          case ROLLUP_4 -> model.createRollup(id, 4);
          case ROLLUP_16 -> model.createRollup(id, 16);
          case SHUFFLE_20 -> model.createFullShuffle(id, 20);
          case SHUFFLE_80 -> model.createFullShuffle(id, 80);
        };
    job.request.setVerify(VerifyMode.VERIFY_SAMPLE);
    long windowMillis = job.mapCount == 400 ? 8_000 : 18_000;
    if (faults == Faults.POWER_LOSS_AND_SLOW) {
      model.scheduleSlowness(
          DiskBoundCluster.Slowness.valueOf(List.of("CPU", "DISK", "LINK").get(seed % 3)),
          model.drawMillis(windowMillis));
      model.schedulePowerLoss(model.drawMillis(windowMillis));
      model.schedulePowerLoss(model.drawMillis(windowMillis));
    } else if (faults != Faults.NONE) {
      model.scheduleSlowness(
          DiskBoundCluster.Slowness.valueOf(faults.name()),
          seed % 3 == 0 ? 0 : model.drawMillis(windowMillis));
    }
    JobStatus status = model.cluster.runJob(job);
    model.cluster.getTimeline(job).forEach(timelineConsumer);
    return status;
  }
}
