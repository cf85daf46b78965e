package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.state.CoreConfig;
import org.junit.jupiter.api.Test;

/** Jobs whose tasks need the memory of several slots. */
class TaskMemoryTest {
  private final ModelCluster cluster = new ModelCluster(CoreConfig.DEFAULT, 1);
  private final ModelJob job = new ModelJob("job", 12, 3);

  TaskMemoryTest() {
    job.request.setTaskMemoryBytes(5 * ModelWorker.SLOT_MEMORY_BYTES / 2);
  }

  @Test
  void aTaskTakesAsManySlotsAsItsMemoryNeedsAndSkipsSmallWorkers() {
    cluster.addWorkers(1, 2);
    cluster.addWorkers(1, 7);
    cluster.submitJob(job);
    cluster.runFor(500);

    assertThat(cluster.getStatus(job).summary().maps().running()).isEqualTo(2);
    assertThat(cluster.awaitCommit(job).attempts().backups()).isZero();
    assertThat(cluster.workers.getFirst().receivedStarts).isEmpty();
  }

  @Test
  void smallTasksOfAnotherJobDoNotStarveIt() {
    cluster.addWorkers(2, 4);
    ModelJob other = new ModelJob("other", 2_000, 1);
    other.noise = 0.3;
    other.request.setUser("bob");
    cluster.submitJob(other);

    assertThat(cluster.runJob(job).summary().elapsedMillis()).isLessThan(30_000);
  }

  @Test
  void aLostMapDisplacesTheOnlyReducer() {
    cluster.addWorkers(2, 4);
    job.segmentBytes = 30 << 20;
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.getStatus(job).summary().reduces().running() >= 2);
    cluster.workers.getFirst().killProcess();

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isPositive();
  }

  @Test
  void aJobThatNoWorkerCanHoldIsRefused() {
    cluster.addWorkers(3, 2);

    assertThat(cluster.expectRejection(cluster.buildSubmission(job)))
        .isEqualTo(RejectionReason.INVALID);
  }

  @Test
  void itFailsIfOnlySmallWorkersRegisterLater() {
    cluster.submitJob(job);
    cluster.addWorkers(3, 2);

    assertThat(cluster.awaitEnd(job).summary().failure())
        .startsWith("No worker can hold --task-memory");
  }
}
