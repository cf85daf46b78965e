package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.AttemptView;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.VerifyMode;
import dev.millrace.table.StorageResult;
import dev.millrace.testsupport.ExpectedFailure;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetryTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(4);
  private final ModelJob job = new ModelJob("job", 40, 2);

  @ParameterizedTest
  @EnumSource(names = {"USER_CODE", "EXECUTOR_EXIT", "SCRATCH_LIMIT", "NO_PROGRESS"})
  void aTasksOwnFailureSpendsItsLimitOnDifferentMachines(FailureCause cause) {
    failAttempts(cause, (_, id) -> id.getTaskIndex() == 3);

    assertThat(cluster.awaitEnd(job).summary().failure())
        .startsWith("Map 3 failed 4 times")
        .endsWith("injected");
    assertThat(cluster.getTimeline(job))
        .filteredOn(attempt -> attempt.taskIndex() == 3)
        .extracting(AttemptView::workerId)
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"STORAGE_UNAVAILABLE", "WORKER_FAULT", "EXECUTOR_KILLED", "ARTIFACT_MODIFIED"})
  void anInfrastructureFailureSpendsNothing(FailureCause cause) {
    job.request.setMaxAttempts(1);
    failAttempts(cause, (_, id) -> id.getTaskIndex() == 3 && id.getNumber() < 6);

    assertThat(cluster.awaitCommit(job).attempts().failed()).isEqualTo(6);
  }

  @Test
  void aTaskThatRunsOutOfMemoryTwiceFailsTheJob() {
    failAttempts(FailureCause.MEMORY_LIMIT, (_, id) -> id.getTaskIndex() == 3);

    assertThat(cluster.awaitEnd(job).summary().failure())
        .startsWith("Map 3 ran out of memory twice")
        .endsWith("injected");
  }

  @Test
  void aTaskThatFailedEverywhereStillRunsOnTheLastWorker() {
    job.request.setMaxAttempts(5);
    failAttempts(FailureCause.USER_CODE, (_, id) -> id.getTaskIndex() == 3 && id.getNumber() < 4);
    cluster.runUntil(() -> cluster.getStatus(job).attempts().failed() == 4);
    cluster.workers.stream().skip(1).forEach(ModelWorker::killProcess);

    assertThat(cluster.awaitCommit(job).attempts().failed()).isEqualTo(4);
  }

  @Test
  void aTaskThatMeetsAWorkerFaultEverywhereFailsInTheEnd() {
    failAttempts(FailureCause.WORKER_FAULT, (_, id) -> id.getTaskIndex() == 3);
    for (int minute = 0; minute < 29; minute++) {
      cluster.runFor(60_000);
    }

    assertThat(cluster.getStatus(job).summary().waitingFor()).endsWith("worker fault: injected");
    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("Map 3 failed");
  }

  @Test
  void aTaskThatKeepsKillingItsExecutorFails() {
    failAttempts(FailureCause.EXECUTOR_KILLED, (_, id) -> id.getTaskIndex() == 3);

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("Map 3 failed");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "USER_CODE",
        "STORAGE_UNAVAILABLE",
        "WORKER_FAULT",
        "PATH_NOT_SHARED",
        "NO_EXECUTOR",
        "RESOURCE_ERROR",
        "STORAGE_REFUSED",
        "INPUT_CHANGED"
      })
  void oneBrokenWorkerDoesNotFailTheJob(FailureCause cause) {
    job.request.setMaxAttempts(2);
    failAttempts(cause, (workerId, _) -> workerId.equals("worker-0"));

    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isLessThan(20_000);
  }

  @Test
  void failsIfNoWorkerSharesThePaths() {
    failAttempts(FailureCause.PATH_NOT_SHARED, (_, _) -> true);

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("No worker can run");
    assertThat(cluster.startedAttempts).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsWhileTheLeaderLacksThePathsTooAndWorkersMayMountThemLater(boolean restartsLeader) {
    failAttempts(FailureCause.PATH_NOT_SHARED, (_, _) -> true);
    cluster.storageOverride =
        operation ->
            operation instanceof StorageOperation.ResolveOutcome
                ? new StorageResult.Unavailable("The coordinator lacks the mount")
                : null;
    if (restartsLeader) {
      cluster.restartCoordinator();
    }
    cluster.runFor(300_000);
    cluster.storageOverride = _ -> null;
    cluster.runFor(60_000);
    job.outcomeEditor = (_, _) -> {};
    cluster.awaitCommit(job);
  }

  @Test
  void failsIfOnlyADrainedWorkerMayShareThePaths() {
    cluster.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, "worker-0", true));
    failAttempts(FailureCause.PATH_NOT_SHARED, (_, _) -> true);

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("No worker can run");
    assertThat(cluster.startedAttempts).hasSize(3);
  }

  @Test
  void failsIfOnlyWorkersWithoutEnoughMemoryMayShareThePaths() {
    cluster.addWorkers(1, 2);
    job.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    failAttempts(FailureCause.PATH_NOT_SHARED, (_, _) -> true);

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("No worker can run");
    assertThat(cluster.startedAttempts).hasSize(1);
  }

  @Test
  void waitsAndSaysSoWhileNoNodeHasTheMountOfTheInput() {
    long outageEndMillis = cluster.getNowMillis() + 300_000;
    cluster.storageOverride =
        operation ->
            operation instanceof StorageOperation.VerifyInput
                    && cluster.getNowMillis() < outageEndMillis
                ? new StorageResult.Unavailable("not mounted")
                : null;
    failAttempts(FailureCause.INPUT_CHANGED, (_, _) -> cluster.getNowMillis() < outageEndMillis);
    cluster.runFor(200_000);

    assertThat(cluster.getStatus(job).summary().waitingFor()).contains("not mounted");
    cluster.runFor(103_000);
    assertThat(String.valueOf(cluster.getStatus(job).summary().waitingFor()))
        .doesNotContain("not mounted");
    cluster.awaitCommit(job);
  }

  @Test
  void failsIfTheCoordinatorConfirmsAChangedInput() {
    cluster.storageOverride =
        operation ->
            operation instanceof StorageOperation.VerifyInput
                ? new StorageResult.Failed("changed")
                : null;
    failAttempts(FailureCause.INPUT_CHANGED, (_, _) -> true);

    assertThat(cluster.awaitEnd(job).summary().failure()).isEqualTo("changed");
  }

  @ParameterizedTest
  @EnumSource(names = {"STORAGE_UNAVAILABLE", "PATH_NOT_SHARED"})
  void failsIfTheCoordinatorConfirmsADeletedStagingDirectory(FailureCause cause) {
    cluster.storageOverride =
        operation ->
            operation instanceof StorageOperation.ResolveOutcome
                ? new StorageResult.Failed("deleted")
                : null;
    failAttempts(cause, (_, _) -> true);

    assertThat(cluster.awaitEnd(job).summary().failure()).isEqualTo("deleted");
  }

  @Test
  void waitsAndSaysSoWhileStorageIsUnavailable() {
    long outageEndMillis = cluster.getNowMillis() + 30_000;
    failAttempts(
        FailureCause.STORAGE_UNAVAILABLE, (_, _) -> cluster.getNowMillis() < outageEndMillis);
    cluster.runFor(20_000);

    assertThat(cluster.getStatus(job).summary().waitingFor())
        .isEqualTo("storage, which is unavailable: injected");
    cluster.awaitCommit(job);
  }

  @ParameterizedTest
  @EnumSource(names = {"USER_CODE", "RESOURCE_ERROR", "STORAGE_REFUSED"})
  void aTaskThatFailsOnTheOnlyIdleWorkerWaitsForABusyOne(FailureCause cause) {
    List<String> busyIds = occupyThreeWorkers(8, 100_000);
    job.mapCpuMillis = 10;
    if (cause == FailureCause.USER_CODE) {
      cluster.workers.forEach(worker -> worker.diskCapacityBytes = 2 << 20);
    }
    failAttempts(cause, (workerId, id) -> id.getTaskIndex() == 3 && !busyIds.contains(workerId));
    cluster.awaitCommit(job);
  }

  @ParameterizedTest
  @CsvSource({"5, MAP", "8, MAP", "5, REDUCE", "8, REDUCE"})
  void theLastAttemptRunsOnAWorkerThatAnotherJobHolds(int otherPriority, TaskKind kind) {
    job.request.setPriority(5);
    List<String> busyIds = occupyThreeWorkers(otherPriority, 3_600_000);
    failAttempts(
        FailureCause.USER_CODE,
        (workerId, id) ->
            id.getKind() == kind && id.getTaskIndex() == 1 && !busyIds.contains(workerId));

    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isLessThan(300_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastAttemptAvoidsTheBrokenWorkerAfterAFailover(boolean brokenWorkerRegistersFirst) {
    ModelCluster pair = ModelCluster.withWorkers(2);
    ModelJob longJob = new ModelJob("long", 2, 0);
    longJob.mapCpuMillis = 1;
    longJob.reportsProgress = false;
    longJob.outcomeEditor =
        (workerId, ended) -> {
          if (workerId.equals("worker-0")) {
            ended.getFailureBuilder().setCause(FailureCause.USER_CODE);
          }
        };
    ModelWorker healthy = pair.getWorker("worker-1");
    healthy.cpuSlowdown = 60_000;
    pair.submitJob(longJob);
    pair.runUntil(() -> pair.getStatus(longJob).attempts().failed() == 3);
    pair.runFor(100);

    pair.compactLog();
    healthy.paused = brokenWorkerRegistersFirst;
    pair.restartCoordinator();
    pair.runFor(30_000);
    healthy.paused = false;

    pair.awaitCommit(longJob);
  }

  @ParameterizedTest
  @CsvSource({"restart, 1", "restart, 5", "drain, 1", "failover, 5"})
  void theLastAttemptWaitsForAnAbsentHealthyWorker(String absence, int brokenWorkerCount) {
    ModelCluster small = ModelCluster.withWorkers(1);
    ModelWorker healthy = small.workers.getFirst();
    small.addHost(brokenWorkerCount);
    small.runFor(2_000);
    ModelJob single = createJobThatRunsOnlyOn(healthy.id);
    if (absence.equals("drain")) {
      small.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, healthy.id, true));
    } else {
      healthy.killProcess();
    }
    small.submitJob(single);
    if (absence.equals("failover")) {
      small.restartCoordinator();
    }
    small.runFor(60_000);

    if (absence.equals("drain")) {
      small.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, healthy.id, false));
    } else {
      healthy.restartProcess(/* keepDisk= */ true);
    }

    assertThat(small.awaitCommit(single).attempts().failed()).isEqualTo(3);
  }

  @Test
  void theLastAttemptWaitsForAnAbsentHealthyWorkerAlthoughAnotherJoinsAcrossAFailover() {
    ModelCluster small = ModelCluster.withWorkers(2);
    ModelWorker healthy = small.workers.getFirst();
    small.runFor(2_000);
    ModelJob single = createJobThatRunsOnlyOn(healthy.id);
    healthy.killProcess();
    small.submitJob(single);
    small.restartCoordinator();
    small.addHost(1);
    small.runFor(60_000);

    healthy.restartProcess(/* keepDisk= */ true);

    small.awaitCommit(single);
  }

  @ParameterizedTest
  @EnumSource(names = {"WORKER_FAULT", "STORAGE_UNAVAILABLE", "PATH_NOT_SHARED"})
  void theLastAttemptOutlastsATemporaryFaultOfTheHealthyWorker(FailureCause cause) {
    ModelCluster pair = ModelCluster.withWorkers(2);
    ModelJob single = createJobThatRunsOnlyOn("worker-0");
    failOnFirstWorker(single, cause, pair, 60_000);

    pair.runJob(single);
  }

  @Test
  void theLastAttemptOutlastsAStorageOutageOfSeveralMinutes() {
    assertJobOutlastsStorageOutage(400_000);
  }

  @Test
  void theLastAttemptOutlastsAStorageOutageOfOverHalfAnHour() {
    assertJobOutlastsStorageOutage(1_900_000);
  }

  private static void assertJobOutlastsStorageOutage(long outageMillis) {
    ModelCluster pair = ModelCluster.withWorkers(2);
    ModelJob single = createJobThatRunsOnlyOn("worker-0");
    failOnFirstWorker(single, FailureCause.STORAGE_UNAVAILABLE, pair, outageMillis);
    pair.submitJob(single);

    runInSteps(pair, outageMillis);

    assertThat(pair.getStatus(single).summary().failure()).as("the job's failure").isNull();
    pair.awaitCommit(single);
  }

  /** One run of the model is limited to ten minutes. */
  private static void runInSteps(ModelCluster cluster, long durationMillis) {
    for (int step = 0; step < 10; step++) {
      cluster.runFor(durationMillis / 10);
    }
  }

  @ParameterizedTest
  @CsvSource({"WORKER_FAULT, 150000", "PATH_NOT_SHARED, 150000"})
  void aLastingFaultOfTheOnlyUntriedWorkerDelaysAFailureOnlyUpToATimeout(
      FailureCause cause, long timeoutMillis) {
    ModelCluster pair = ModelCluster.withWorkers(2);
    ModelJob single = createJobThatRunsOnlyOn("no-worker");
    failOnFirstWorker(single, cause, pair, 3_600_000);
    pair.submitJob(single);

    runInSteps(pair, timeoutMillis);

    assertThat(pair.getStatus(single).summary().failure()).startsWith("Map 0 failed 4 times");
  }

  @Test
  void aJobThatFailsEverywhereNamesAStorageOutageAndFailsAfterIt() {
    ModelCluster pair = ModelCluster.withWorkers(2);
    ModelJob single = createJobThatRunsOnlyOn("no-worker");
    failOnFirstWorker(single, FailureCause.STORAGE_UNAVAILABLE, pair, 3_600_000);
    pair.submitJob(single);

    runInSteps(pair, 1_830_000);
    assertThat(pair.getStatus(single).summary().waitingFor())
        .startsWith("storage, which is unavailable");

    runInSteps(pair, 1_770_000 + 60_000);
    assertThat(pair.getStatus(single).summary().failure()).startsWith("Map 0 failed 4 times");
  }

  private static void failOnFirstWorker(
      ModelJob job, FailureCause cause, ModelCluster cluster, long durationMillis) {
    long endMillis = cluster.getNowMillis() + durationMillis;
    job.outcomeEditor =
        job.outcomeEditor.andThen(
            (workerId, ended) -> {
              if (workerId.equals("worker-0") && cluster.getNowMillis() < endMillis) {
                ended.getFailureBuilder().setCause(cause);
              }
            });
  }

  @ParameterizedTest
  @EnumSource(names = {"USER_CODE", "STORAGE_REFUSED", "RESOURCE_ERROR"})
  void aJobLacksAWorkerWhileItsTasksAwaitAnAbsentOne(FailureCause cause) {
    job.reduceCpuMillis = 3_000;
    failAttempts(
        cause, (workerId, id) -> id.getKind() == TaskKind.REDUCE && !workerId.equals("worker-0"));
    cluster.runFor(8_000);
    assertThat(cluster.hasJobWithoutWorker()).isFalse();

    cluster.workers.getFirst().killProcess();
    cluster.runFor(100_000);
    assertThat(cluster.hasJobWithoutWorker()).isTrue();

    cluster.workers.getFirst().restartProcess(/* keepDisk= */ true);
    cluster.runFor(100);
    assertThat(cluster.hasJobWithoutWorker()).isFalse();
    cluster.awaitCommit(job);
  }

  @Test
  void refusalsDoNotFailANewJobWhileItsHealthyWorkerIsCutOff() {
    cluster.workers.getFirst().killProcess();
    failAttempts(FailureCause.STORAGE_REFUSED, (workerId, _) -> !workerId.equals("worker-0"));

    cluster.runFor(60_000);

    assertThat(cluster.getStatus(job).summary().failure()).as("the job's failure").isNull();
  }

  @Test
  void aJobWithoutAResultWaitsForTheMountsOfARestartedWorker() {
    ModelCluster small = ModelCluster.withWorkers(1);
    ModelJob single = new ModelJob("single", 1, 0);
    small.submitJob(single);
    small.runFor(500);
    small.workers.getFirst().killProcess();
    small.runFor(1_000);

    failOnFirstWorker(single, FailureCause.PATH_NOT_SHARED, small, 30_000);
    small.workers.getFirst().restartProcess(/* keepDisk= */ true);

    small.awaitCommit(single);
  }

  @Test
  void aRetryReturnsToItsWorkerIfTheOthersLackStorage() {
    ModelJob single = new ModelJob("single", 1, 0);
    single.request.setVerify(VerifyMode.VERIFY_OFF);
    AtomicBoolean hasFailed = new AtomicBoolean();
    single.outcomeEditor =
        (workerId, ended) -> {
          if (!workerId.equals("worker-0")) {
            ended.getFailureBuilder().setCause(FailureCause.STORAGE_UNAVAILABLE);
          } else if (!hasFailed.getAndSet(true)) {
            ended.getFailureBuilder().setCause(FailureCause.USER_CODE);
          }
        };

    assertThat(cluster.runJob(single).summary().elapsedMillis()).isLessThan(30_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-0", "worker-1", "worker-2", "worker-3"})
  void aColocatedLastAttemptAvoidsTheWorkersOnWhichItHasFailed(String healthyWorkerId) {
    ModelCluster partitioned = ModelCluster.withWorkers(0);
    partitioned.addWorkers(4, 2);
    partitioned.isFetchBlocked = (reducer, source) -> !reducer.equals(source);
    ModelJob small = new ModelJob("small", 8, 1);
    small.outcomeEditor =
        (workerId, ended) -> {
          if (ended.getResult().hasMap() && !workerId.equals(healthyWorkerId)) {
            ended.getFailureBuilder().setCause(FailureCause.USER_CODE);
          }
        };

    partitioned.runJob(small);
  }

  @Test
  void aConcurrentAttemptOnTheBrokenWorkerDoesNotSpendTheLastOne() {
    ModelCluster small = createClusterWithABusyFirstWorker(1, 1);
    ModelJob single = createJobThatRunsOnlyOn("worker-0");
    single.request.setVerify(VerifyMode.VERIFY_ALL).setMaxAttempts(2);
    small.submitJob(single);

    assertThat(small.awaitCommit(single).attempts().failed()).isEqualTo(2);
  }

  @Test
  void aLargeLastAttemptWaitsBehindAHigherPriorityAndSaysWhy() {
    ModelCluster small = createClusterWithABusyFirstWorker(2, 2);
    ModelJob single = submitLargeTaskThatRunsOnlyOn("worker-0", small);
    small.runFor(100_000);

    assertThat(small.getStatus(single).summary().waitingFor())
        .isEqualTo("another worker to retry Map 0. The latest failure: USER_CODE: injected");
    assertThat(small.awaitCommit(single).attempts().started()).isLessThan(8);
  }

  @Test
  void aLargeLastAttemptRunsBesideAHigherPriorityThatLeavesASlot() {
    ModelCluster small = createClusterWithABusyFirstWorker(2, 1);
    ModelJob single = submitLargeTaskThatRunsOnlyOn("worker-0", small);
    small.runFor(100_000);

    assertThat(small.getStatus(single).summary().state()).isEqualTo(JobState.COMMITTED);
    assertThat(small.getStatus(single).attempts().started()).isLessThan(8);
  }

  @Test
  void aLargeTaskThatFailsEverywhereFailsItsJobBehindAHigherPriority() {
    assertLargeTaskFailsItsJob(createClusterWithABusyFirstWorker(2, 1));
  }

  @Test
  @ExpectedFailure(bug = "failing-job-waits-for-busy-host", message = "the job's failure")
  void aLargeTaskThatFailsEverywhereFailsItsJobBehindAFullHost() {
    assertLargeTaskFailsItsJob(createClusterWithABusyFirstWorker(2, 2));
  }

  private static void assertLargeTaskFailsItsJob(ModelCluster small) {
    ModelJob single = submitLargeTaskThatRunsOnlyOn("no-worker", small);
    small.runFor(150_000);

    assertThat(small.getStatus(single).summary().failure()).as("the job's failure").isNotNull();
  }

  private static ModelJob submitLargeTaskThatRunsOnlyOn(String workerId, ModelCluster small) {
    ModelJob single = createJobThatRunsOnlyOn(workerId);
    single.request.setTaskMemoryBytes(2 * ModelWorker.SLOT_MEMORY_BYTES);
    small.submitJob(single);
    return single;
  }

  /** A higher priority holds some of its slots for 200 s. The second worker has two idle slots. */
  private static ModelCluster createClusterWithABusyFirstWorker(int slotCount, int busyCount) {
    ModelCluster small = ModelCluster.withWorkers(0);
    small.addWorkers(1, slotCount);
    ModelJob urgent = new ModelJob("urgent", busyCount, 0);
    urgent.mapCpuMillis = 200_000;
    urgent.request.setPriority(8).setVerify(VerifyMode.VERIFY_OFF).setBackupsEnabled(false);
    small.submitJob(urgent);
    small.runFor(100);
    small.addWorkers(1, 2);
    return small;
  }

  private static ModelJob createJobThatRunsOnlyOn(String healthyWorkerId) {
    ModelJob single = new ModelJob("single", 1, 0);
    single.outcomeEditor =
        (workerId, ended) -> {
          if (!workerId.equals(healthyWorkerId)) {
            ended.getFailureBuilder().setCause(FailureCause.USER_CODE).setMessage("injected");
          }
        };
    return single;
  }

  @Test
  void theRerunOfALostMapDoesNotSpendTheLastAttemptOnTheBrokenWorker() {
    List<String> busyIds = occupyThreeWorkers(8, 3_600_000);
    job.segmentBytes = 1 << 24;
    failAttempts(
        FailureCause.USER_CODE,
        (workerId, id) -> id.getTaskIndex() == 3 && !busyIds.contains(workerId));
    cluster.runUntil(() -> cluster.getStatus(job).summary().maps().finished() == job.mapCount);
    AttemptView winner =
        cluster.getTimeline(job).stream()
            .filter(attempt -> attempt.taskIndex() == 3)
            .toList()
            .getLast();

    cluster.getWorker(winner.workerId()).corruptOutput();

    cluster.awaitCommit(job);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESOURCE_ERROR", "STORAGE_REFUSED"})
  void anErrorOnEveryWorkerFailsTheJobAndBlamesNoWorker(FailureCause cause) {
    cluster.addWorkers(36, 1);
    failAttempts(cause, (_, id) -> id.getTaskIndex() == 3);
    assertThat(cluster.awaitEnd(job).summary().failure()).endsWith("injected");
    assertThat(cluster.getStatus(job).attempts().failed()).isBetween(8L, 12L);
    assertThat(cluster.listAvoidances()).isEmpty();
  }

  @Test
  void failsIfTheOnlyWorkerThatCouldRunItIsDrained() {
    failAttempts(FailureCause.NO_EXECUTOR, (workerId, _) -> !workerId.equals("worker-0"));
    cluster.runFor(5_000);
    cluster.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, "worker-0", true));
    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("No worker can run");
  }

  /** Returns the IDs of the workers that another job holds. */
  private List<String> occupyThreeWorkers(int priority, long durationMillis) {
    ModelJob backlog = new ModelJob("backlog", 3, 0);
    backlog.mapCpuMillis = (double) durationMillis;
    backlog.request.setPriority(priority).setVerify(VerifyMode.VERIFY_OFF);
    cluster.submitJob(backlog);
    cluster.runFor(100);
    return cluster.getTimeline(backlog).stream().map(AttemptView::workerId).toList();
  }

  private void failAttempts(FailureCause cause, BiPredicate<String, AttemptId> selector) {
    job.outcomeEditor =
        (workerId, ended) -> {
          if (selector.test(workerId, ended.getAttempt())) {
            ended.setFailure(AttemptFailure.newBuilder().setCause(cause).setMessage("injected"));
          }
        };
    cluster.submitJob(job);
  }
}
