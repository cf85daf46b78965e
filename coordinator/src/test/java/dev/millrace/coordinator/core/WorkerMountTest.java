package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.FailureCause;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader sees a new job's input, and no worker does. */
class WorkerMountTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(2);
  private final ModelJob job = new ModelJob("job", 4, 1);

  @Test
  void waitsForTheWorkersToMountTheInput() {
    job.inputMountPoints = List.of("/data");
    submitWithoutInput(/* outageMillis= */ 60_000);

    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isGreaterThan(60_000);
  }

  @Test
  void failsIfTheWorkersNeverMountTheInput() {
    job.inputMountPoints = List.of("/data");
    submitWithoutInput(/* outageMillis= */ 300_000);

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("No worker can run");
  }

  @Test
  void failsSoonIfTheInputIsOnTheLeadersRootFileSystem() {
    submitWithoutInput(/* outageMillis= */ 20_000);

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("No worker can run");
  }

  private void submitWithoutInput(long outageMillis) {
    long outageEndMillis = cluster.getNowMillis() + outageMillis;
    job.outcomeEditor =
        (_, ended) -> {
          if (cluster.getNowMillis() < outageEndMillis) {
            ended.setFailure(
                AttemptFailure.newBuilder()
                    .setCause(FailureCause.INPUT_CHANGED)
                    .setMessage("it no longer exists"));
          }
        };
    cluster.submitJob(job);
  }
}
