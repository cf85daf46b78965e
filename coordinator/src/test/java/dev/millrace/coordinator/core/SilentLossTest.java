package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.DiskBoundCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SilentLossTest {
  @Test
  void aSilentLossAtTheLastMapsCostsUnderASecondMoreThanAKill() {
    assertThat(runRollup(worker -> worker.paused = true))
        .isLessThan(runRollup(ModelWorker::killProcess) + 1_000);
  }

  /** Applies {@code fault} to 30% of the workers, and returns the job's duration in ms. */
  private static long runRollup(Consumer<ModelWorker> fault) {
    var model = new DiskBoundCluster(16);
    ModelJob job = model.createScaledRollup("job");
    job.pausesDataNodes = false;
    model.cluster.submitJob(job);
    model.cluster.runUntil(
        () -> model.cluster.getStatus(job).summary().maps().finished() >= 0.9 * job.mapCount);
    model.cluster.workers.subList(0, 6).forEach(fault);
    return model.cluster.awaitCommit(job).summary().elapsedMillis();
  }
}
