package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.coordinator.core.view.PartitionView;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.table.StorageResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(8);
  private final ModelWorker victim = cluster.workers.getFirst();
  private final ModelJob job = new ModelJob("job", 40, 12);

  @Test
  void repeatsTheDeletionOfAnUnmountedStagingDirectory() {
    var unmounted = ModelCluster.withWorkers(1);
    unmounted.storageOverride =
        operation ->
            operation instanceof StorageOperation.DeleteStaging
                ? new StorageResult.Failed("The coordinator lacks the mount")
                : null;
    unmounted.runJob(new ModelJob("job", 1, 1));
    unmounted.runFor(100);
    unmounted.storageOverride = _ -> null;
    unmounted.storageOperations.clear();
    unmounted.restartCoordinator();
    unmounted.runFor(100);
    assertThat(unmounted.storageOperations)
        .hasAtLeastOneElementOfType(StorageOperation.DeleteStaging.class);
  }

  @Test
  void lostMapsRerunInParallelBesideTheReducers() {
    startShuffle();
    victim.killProcess();
    cluster.runFor(100);

    assertThat(cluster.getStatus(job).summary().maps().running()).isEqualTo(5);
    assertThat(cluster.awaitCommit(job).attempts().reruns()).isEqualTo(5);
  }

  @Test
  void reducersThatWaitForALostOutputKeepTheirSlotsAgainstTheSamePriority() {
    startShuffle();
    cluster.submitJob(new ModelJob("other", 100, 0));
    victim.corruptOutput();
    cluster.runFor(500);

    assertThat(cluster.getStatus(job).attempts().preempted()).isZero();
    cluster.awaitCommit(job);
  }

  @Test
  void finishesOnOneWorkerWithOneSlot() {
    job.request.setMaxAttempts(1);
    startShuffle();
    cluster.workers.stream().skip(1).forEach(ModelWorker::killProcess);

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isEqualTo(35);
  }

  @Test
  void aLostMapThatNoReducerNeedsIsNotRerun() {
    ModelJob single = new ModelJob("single", 16, 1);
    single.reduceCpuMillis = 5_000;
    cluster.submitJob(single);
    cluster.runUntil(
        () ->
            cluster.getTimeline(single).stream()
                .anyMatch(attempt -> attempt.phase() == AttemptPhase.REDUCING));
    String reducerWorkerId = cluster.getTimeline(single).getLast().workerId();
    cluster.workers.stream()
        .filter(worker -> !worker.id.equals(reducerWorkerId))
        .limit(3)
        .forEach(ModelWorker::killProcess);

    assertThat(cluster.awaitCommit(single).attempts().started()).isEqualTo(17);
  }

  @Test
  void aWorkerThatReturnsWithItsDiskSavesTheReruns() {
    cluster.submitJob(job);
    cluster.runFor(3_300);
    victim.killProcess();
    cluster.runFor(200);
    victim.restartProcess(true);

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isZero();
  }

  @Test
  void aWorkerThatReturnsAfterTheJobDeletesItsFiles() {
    startShuffle();
    victim.killProcess();
    cluster.awaitCommit(job);
    victim.restartProcess(true);
    assertThat(victim.hasJobState()).isTrue();
    cluster.runFor(100);

    assertThat(victim.hasJobState()).isFalse();
  }

  @Test
  void aCorruptOutputIsRerunAlone() {
    cluster.submitJob(job);
    cluster.runFor(3_300);
    victim.corruptOutput();

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isEqualTo(1);
  }

  @Test
  void aNondeterministicRerunRevokesItsConsumers() {
    job.deterministic = false;
    startShuffle();
    cluster.runUntil(() -> cluster.getStatus(job).summary().reduces().finished() >= 4);
    victim.killProcess();

    assertThat(cluster.awaitCommit(job).warnings())
        .singleElement()
        .asString()
        .contains("nondeterministic");
    // The model derives each file's checksum from the map versions that it consumed.
    assertThat(
            cluster.sendRequest(new Request.GetReport("job")).partitions().stream()
                .map(PartitionView::crc32c)
                .distinct())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_500, 5_500, 6_600})
  void aFailoverRepeatsNoFinishedOrRunningTask(int delayMillis) {
    cluster.submitJob(job);
    cluster.runFor(delayMillis / 2);
    cluster.compactLog();
    cluster.runFor(delayMillis / 2);
    victim.paused = true; // It registers after the others.
    cluster.restartCoordinator();
    cluster.scheduleAction(400, () -> victim.paused = false);
    cluster.awaitCommit(job);

    assertThat(cluster.startedAttempts).hasSize(job.mapCount + job.reducerCount);
  }

  @Test
  void aWorkerThatDiedWithTheLeaderIsGivenUp() {
    startShuffle();
    victim.killProcess();
    cluster.restartCoordinator();

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isEqualTo(5);
  }

  @Test
  void anAbsentWorkersMapsRerunBeforeTheReducersStart() {
    cluster.submitJob(job);
    cluster.runFor(3_500);
    victim.killProcess();
    cluster.restartCoordinator();

    JobStatus status = cluster.awaitCommit(job);
    assertThat(status.attempts().reruns()).isEqualTo(3);
    assertThat(status.attempts().preempted()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateWorkersMapsDoNotRerunWhileOtherTasksNeedTheSlots(boolean isShuffling) {
    if (isShuffling) {
      job.reduceCpuMillis = 5_000;
      startShuffle();
    } else {
      cluster.submitJob(job);
      cluster.runFor(1_200);
    }
    victim.paused = true;
    cluster.restartCoordinator();
    cluster.scheduleAction(2_000, () -> victim.paused = false);

    cluster.awaitCommit(job);
    AttemptId finished = victim.receivedStarts.getFirst().getAttempt();
    assertThat(cluster.startedAttempts)
        .filteredOn(
            id ->
                id.getKind() == finished.getKind() && id.getTaskIndex() == finished.getTaskIndex())
        .containsExactly(finished);
  }

  @Test
  void aLateWorkersMapsDoNotRerunWhileAnotherJobNeedsTheSlots() {
    cluster.submitJob(job);
    cluster.runFor(4_500);
    cluster.submitJob(new ModelJob("other", 200, 0));
    victim.paused = true;
    cluster.restartCoordinator();
    cluster.scheduleAction(2_500, () -> victim.paused = false);

    cluster.awaitCommit(job);
    assertThat(cluster.getTimeline(job))
        .filteredOn(attempt -> !attempt.workerId().equals(victim.id))
        .noneMatch(attempt -> attempt.reason() == AttemptReason.RERUN);
  }

  @Test
  void aNewLeaderKnowsThatAGroupIsQueuedBehindARunningMap() {
    ModelCluster single = ModelCluster.withWorkers(0);
    single.addWorkers(1, 3);
    ModelJob grouped = new ModelJob("grouped", 1, 20);
    grouped.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    single.submitJob(grouped);
    single.runFor(4_000);
    ModelJob urgent = new ModelJob("urgent", 1, 0);
    urgent.mapCpuMillis = 60_000;
    urgent.request.setPriority(8).setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    single.submitJob(urgent);
    single.runFor(2_000);
    assertThat(single.workers.getFirst().receivedStarts.getLast().getFurtherMembersList())
        .isNotEmpty();

    single.restartCoordinator();
    single.runFor(2_000);

    assertThat(single.getStatus(urgent).summary().maps().running()).isEqualTo(1);
    assertThat(single.getStatus(grouped).summary().reduces().running()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobWaitsForTheOnlyWorkerThatSharesItsPathsToRestart(boolean restartsCoordinator) {
    job.outcomeEditor =
        (workerId, ended) -> {
          if (!workerId.equals(victim.id)) {
            ended.getFailureBuilder().setCause(FailureCause.PATH_NOT_SHARED);
          }
        };
    cluster.submitJob(job);
    cluster.runFor(500);
    victim.killProcess();
    if (restartsCoordinator) {
      cluster.restartCoordinator();
    }
    cluster.scheduleAction(30_000, () -> victim.restartProcess(true));

    cluster.awaitCommit(job);
  }

  @Test
  void aLeaderWithOtherWorkServesAMinimumTermBeforeAJobWithoutAWorkerCounts() {
    cluster.addWorkers(1, 2);
    job.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    cluster.submitJob(job);
    cluster.workers.getLast().killProcess();
    cluster.runFor(100);
    assertThat(cluster.hasJobWithoutWorker()).isTrue();

    ModelJob other = new ModelJob("other", 1, 0);
    other.mapCpuMillis = 3_600_000;
    cluster.submitJob(other);
    cluster.runFor(290_000);
    assertThat(cluster.hasJobWithoutWorker()).isFalse();

    cluster.runFor(20_000);
    assertThat(cluster.hasJobWithoutWorker()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WORKER_FAULT", "STORAGE_UNAVAILABLE"})
  void aJobLacksAWorkerWhileAllOfThemHaveFaults(FailureCause cause) {
    job.outcomeEditor = (_, ended) -> ended.getFailureBuilder().setCause(cause);
    cluster.submitJob(job);
    cluster.runFor(60_000);
    assertThat(cluster.hasJobWithoutWorker()).isTrue();

    job.outcomeEditor = (_, _) -> {};
    cluster.runUntil(() -> cluster.getStatus(job).summary().maps().finished() > 0);
    assertThat(cluster.hasJobWithoutWorker()).isFalse();
  }

  @Test
  void aPausedCoordinatorDeclaresNoWorkerLost() {
    cluster.submitJob(job);
    cluster.coordinatorPaused = true;
    cluster.workers.forEach(worker -> worker.paused = true);
    cluster.runFor(60_000);
    cluster.coordinatorPaused = false;
    cluster.runFor(100);
    cluster.workers.forEach(worker -> worker.paused = false);

    assertThat(cluster.awaitCommit(job).attempts().started()).isEqualTo(52);
    assertThat(cluster.sendRequest(new Request.GetMetrics()).lostWorkers()).isZero();
  }

  @Test
  void aSilentWorkerTimesOutAndMayReturn() {
    job.request.setBackupsEnabled(false);
    startShuffle();
    victim.paused = true;
    cluster.runFor(10_500);
    assertThat(cluster.sendRequest(new Request.ListWorkers()).getFirst().state())
        .isEqualTo(WorkerView.State.LOST);

    victim.paused = false;
    cluster.awaitCommit(job);
  }

  @Test
  void anUnreachableSourceLosesAllOutputsTogether() {
    job.request.setBackupsEnabled(false);
    cluster.isFetchBlocked = (_, source) -> source.equals(victim);

    assertThat(cluster.runJob(job).summary().elapsedMillis()).isLessThan(10_500);
    assertThat(cluster.getTimeline(job))
        .filteredOn(attempt -> attempt.state() == AttemptState.OUTPUT_LOST)
        .hasSize(5)
        .allMatch(attempt -> attempt.workerId().equals(victim.id));
  }

  @Test
  void oneBadReducerCondemnsNoSource() {
    job.request.setBackupsEnabled(false);
    cluster.isFetchBlocked = (reducer, source) -> reducer.equals(victim) && !source.equals(victim);

    assertThat(cluster.runJob(job).attempts().reruns()).isZero();
  }

  @Test
  void aSingleReporterEscalatesOnATimer() {
    ModelJob single = new ModelJob("single", 16, 1);
    single.request.setBackupsEnabled(false);
    cluster.isFetchBlocked = (_, source) -> source.equals(cluster.workers.get(3));

    assertThat(cluster.runJob(single).attempts().reruns()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesWhenNoTwoWorkersReachEachOther(boolean backupsEnabled) {
    job.request.setBackupsEnabled(backupsEnabled);
    cluster.isFetchBlocked = (reducer, source) -> !reducer.equals(source);

    assertThat(cluster.runJob(job).attempts().failed()).isZero();
  }

  @Test
  void aSuccessorUndoesTheDrainOfAWorkerThatItHasNotSeen() {
    ModelCluster small = ModelCluster.withWorkers(1);
    small.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, "worker-0", true));
    small.workers.getFirst().killProcess();
    small.restartCoordinator();

    small.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, "worker-0", false));

    small.workers.getFirst().restartProcess(false);
    small.runJob(new ModelJob("later", 1, 1));
  }

  /** Runs the job until its first reducers are in the middle of their fetches. */
  private void startShuffle() {
    job.segmentBytes = 2 << 20;
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.getStatus(job).summary().reduces().running() == 8);
    cluster.runFor(100);
  }
}
