package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.RejectionReason;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.TaskKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "2, 2, 2, alice, 1",
    "2, 2, 2, bob, 1",
    "4, 3, 2, alice, 1",
    "4, 4, 1, bob, 1",
    "6, 2, 4, bob, 1",
    "2, 2, 2, alice, 67108864",
    "4, 3, 1, bob, 67108864"
  })
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoJobsOfOnePriorityDoNotPreemptEachOtherRepeatedly(
      int workerSlotCount,
      int firstSlotCount,
      int secondSlotCount,
      String secondUser,
      long splitBytes) {
    cluster.addWorkers(1, workerSlotCount);
    ModelJob second = new ModelJob("second", 12, 3);
    job.request.setTaskMemoryBytes(firstSlotCount * ModelWorker.SLOT_MEMORY_BYTES);
    second
        .request
        .setTaskMemoryBytes(secondSlotCount * ModelWorker.SLOT_MEMORY_BYTES)
        .setUser(secondUser);
    for (ModelJob each : List.of(job, second)) {
      each.splitBytes = splitBytes;
      each.mapCpuMillis = 8_000;
      cluster.submitJob(each);
    }

    for (ModelJob each : List.of(job, second)) {
      cluster.awaitCommit(each);
      assertThat(cluster.getTimeline(each))
          .filteredOn(
              attempt ->
                  attempt.kind() == TaskKind.MAP && attempt.state() == AttemptState.PREEMPTED)
          .hasSizeLessThanOrEqualTo(workerSlotCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 6", "1, 3, 3", "1, 4, 3", "3, 1, 12", "3, 2, 6"})
  void aHigherPriorityPreemptsAllSlotsThatItNeeds(
      int lowSlotCount, int highSlotCount, int expectedMapCount) {
    cluster.addWorkers(3, 4);
    ModelJob low = new ModelJob("low", 100, 1);
    low.mapCpuMillis = 100_000;
    low.request.setPriority(1).setTaskMemoryBytes(lowSlotCount * ModelWorker.SLOT_MEMORY_BYTES);
    cluster.submitJob(low);
    cluster.runFor(500);
    job.request.setTaskMemoryBytes(highSlotCount * ModelWorker.SLOT_MEMORY_BYTES);
    cluster.submitJob(job);
    cluster.runFor(500);

    assertThat(cluster.getTimeline(job))
        .filteredOn(attempt -> attempt.phase() == AttemptPhase.MAPPING)
        .hasSize(expectedMapCount);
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

  @Test
  void anAdmittedJobWaitsForTheReturnOfItsOnlyLargeWorker() {
    cluster.addWorkers(1, 4);
    cluster.addWorkers(1, 2);
    cluster.submitJob(job);
    cluster.workers.getFirst().killProcess();
    cluster.runFor(60_000);
    cluster.workers.getFirst().restartProcess(false);

    cluster.awaitCommit(job);
  }

  @Test
  void aTaskThatHasReservedSlotsMovesToAWorkerThatBecomesIdle() {
    cluster.addWorkers(1, 4);
    ModelJob other = new ModelJob("other", 2, 0);
    other.mapCpuMillis = 200_000;
    other.request.setPriority(8);
    cluster.submitJob(other);
    job.request.setBackupsEnabled(false);
    cluster.submitJob(job);
    cluster.runFor(500);
    cluster.addWorkers(1, 4);

    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isLessThan(30_000);
  }

  @Test
  void aJobDoesNotReserveSlotsThatAreDueToAnother() {
    cluster.addWorkers(3, 3);
    ModelJob other = new ModelJob("other", 200, 0);
    other.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    other.mapCpuMillis = 200;
    other.splitBytes = 1;
    job.mapCpuMillis = 10_000;
    job.splitBytes = 1;
    cluster.submitJob(other);

    assertThat(cluster.runJob(job).attempts().preempted()).isLessThanOrEqualTo(3);
  }

  @Test
  void aLostMapDisplacesItsReducerDespiteTheReservationOfAnotherJob() {
    cluster.addWorkers(1, 3);
    ModelJob first = new ModelJob("first", 3, 1);
    ModelJob second = new ModelJob("second", 3, 0);
    cluster.isFetchBlocked = (_, _) -> true;
    first.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    second.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    cluster.submitJob(first);
    cluster.runUntil(() -> cluster.getStatus(first).summary().maps().finished() == 3);
    cluster.submitJob(second);
    cluster.runFor(100);
    cluster.workers.getFirst().corruptOutput();
    cluster.runFor(100);

    assertThat(cluster.getStatus(first).attempts().reruns()).isOne();
    cluster.isFetchBlocked = (_, _) -> false;
    cluster.awaitCommit(first);
    cluster.awaitCommit(second);
  }
}
