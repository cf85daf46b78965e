package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.view.JobState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.VerifyMode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job finishes on the healthy workers, although the cause of its delay does not end. */
class LastingFaultTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(4);
  private final ModelJob job = new ModelJob("job", 16, 1);

  @Test
  void aReducerThatFetchesAgainGetsTheRerunsOfLostOutputs() {
    job.request.setVerify(VerifyMode.VERIFY_OFF).setBackupsEnabled(false);
    job.reduceCpuMillis = 20_000;
    cluster.submitJob(job);
    cluster.runFor(10_000);
    ModelWorker reducer = cluster.getWorker(cluster.getTimeline(job).getLast().workerId());
    cluster.workers.stream()
        .filter(other -> !other.equals(reducer))
        .findFirst()
        .orElseThrow()
        .killProcess();
    cluster.runFor(1_000);
    reducer.repeatReducer();
    assertThat(cluster.awaitCommit(job).attempts().reruns()).isPositive();
  }

  @Test
  void aHigherPriorityPreemptsRarelyDuringAnOutageAndFullyAfterIt() {
    ModelJob backlog = submitBacklog(8);
    long endMillis = cluster.getNowMillis() + 300_000;
    failAttempts(FailureCause.STORAGE_UNAVAILABLE, _ -> cluster.getNowMillis() < endMillis);
    cluster.runFor(300_000);
    assertThat(cluster.getStatus(backlog).attempts().preempted()).isLessThan(20);
    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isLessThan(375_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void aWorkerWithoutStorageDoesNotPreventPreemption(int backlogMapCount) {
    submitBacklog(backlogMapCount);
    cluster.addWorkers(1, 1);
    failAttempts(FailureCause.STORAGE_UNAVAILABLE, "worker-4"::equals);
    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isLessThan(30_000);
  }

  @Test
  void smallJobsDoNotRestartATaskWithoutLimit() {
    cluster.workers.stream().skip(1).forEach(ModelWorker::killProcess);
    job.mapCpuMillis = 10;
    job.reduceCpuMillis = 15_000;
    job.request.setVerify(VerifyMode.VERIFY_OFF);
    cluster.submitJob(job);
    for (int index = 0; index < 6; index++) {
      cluster.runFor(8_000);
      cluster.runJob(new ModelJob("small-" + index, 1, 0));
    }
    assertThat(cluster.getStatus(job).summary().state()).isEqualTo(JobState.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 60})
  void aVerySlowSourceIsReplaced(int bytesPerMilli) {
    ModelJob wide = new ModelJob("wide", 48, 4);
    wide.segmentBytes = 4 << 20;
    cluster.workers.getFirst().outboundSlowdown = cluster.linkBytesPerMilli / bytesPerMilli;
    assertThat(cluster.runJob(wide).summary().elapsedMillis()).isLessThan(40_000);
  }

  @Test
  void anExcludedWorkerIsUsedOnceItSharesThePaths() {
    job.mapCpuMillis = 150_000; // It exceeds the time after which an excluded cluster fails a job.
    long unmountMillis = cluster.getNowMillis() + 400_000;
    failAttempts(
        FailureCause.PATH_NOT_SHARED,
        _ ->
            cluster.getNowMillis() > unmountMillis
                && cluster.getNowMillis() < unmountMillis + 100_000);
    cluster.runFor(450_000);
    cluster.runFor(450_000);
    assertThat(cluster.awaitCommit(job).attempts().failed()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void twoJobsThatFillTheDisksTogetherContinueInStorage(int priority) {
    ModelJob second = new ModelJob("second", 16, 1);
    second.request.setPriority(priority);
    submitToSmallDisks(job);
    cluster.runFor(priority == 8 ? 2_500 : 0);
    submitToSmallDisks(second);

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isZero();
    assertThat(cluster.awaitCommit(second).attempts().reruns()).isZero();
  }

  @Test
  void replicasThatFillTheDisksAreDeleted() {
    job.storageAcceptsReplicas = false;
    submitToSmallDisks(job);
    cluster.runUntil(() -> cluster.workers.stream().anyMatch(worker -> worker.countReplicas() > 0));

    assertThat(cluster.awaitCommit(job).attempts().reruns()).isZero();
  }

  @Test
  void reducersThatWaitForAVerySlowSourceDoNotPreventItsReruns() {
    cluster.addWorkers(1, 3); // It holds too many outputs for the reducers to count as idle.
    ModelJob wide = new ModelJob("wide", 49, 7);
    wide.segmentBytes = 4 << 20;
    cluster.workers.getLast().outboundSlowdown = cluster.linkBytesPerMilli / 60;
    assertThat(cluster.runJob(wide).summary().elapsedMillis()).isLessThan(40_000);
  }

  @Test
  void refusalsDoNotFailAJobWhileItsHealthyWorkerRestarts() {
    failAttempts(FailureCause.STORAGE_REFUSED, workerId -> !workerId.equals("worker-0"));
    cluster.runFor(8_000);
    cluster.workers.getFirst().killProcess();
    cluster.runFor(30_000);
    cluster.workers.getFirst().restartProcess(true);

    cluster.awaitCommit(job);
  }

  @Test
  void aJobDoesNotPreemptAgainOnAWorkerThatItHasExcluded() {
    ModelJob backlog = submitBacklog(8);
    ModelJob urgent = new ModelJob("urgent", 900, 0);
    urgent.outcomeEditor =
        (workerId, ended) -> {
          if (workerId.equals("worker-0")) {
            ended.setFailure(AttemptFailure.newBuilder().setCause(FailureCause.PATH_NOT_SHARED));
          }
        };
    cluster.submitJob(urgent);
    cluster.runFor(200_000);

    assertThat(cluster.getStatus(backlog).attempts().preempted()).isEqualTo(4);
  }

  @Test
  void aBlockedJobResumesWhenAnotherProcessFreesTheDisks() {
    job.reduceCpuMillis = 3_600_000;
    ModelJob second = new ModelJob("second", 16, 1);
    job.storageAcceptsReplicas = false;
    second.storageAcceptsReplicas = false;
    submitToSmallDisks(job);
    submitToSmallDisks(second);
    cluster.runFor(200_000);
    assertThat(cluster.getStatus(second).summary().waitingFor()).contains("worker fault");
    cluster.workers.forEach(worker -> worker.diskCapacityBytes = 1L << 40);

    cluster.awaitCommit(second);
    assertThat(cluster.getStatus(job).summary().state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aJobDoesNotWaitForTheDiskSpaceOfAJobWithoutStorage() {
    submitToSmallDisks(job);
    job.storageAcceptsReplicas = false;
    job.outcomeEditor =
        job.outcomeEditor.andThen(
            (_, ended) -> {
              if (ended.getResult().hasReduce()) {
                ended.setFailure(
                    AttemptFailure.newBuilder().setCause(FailureCause.STORAGE_UNAVAILABLE));
              }
            });
    ModelJob second = new ModelJob("second", 16, 1);
    submitToSmallDisks(second);

    cluster.awaitCommit(second);
  }

  @Test
  void anOversizedJobContinuesInStorageAndYieldsTheDisks() {
    ModelJob oversized = new ModelJob("oversized", 200, 1);
    submitToSmallDisks(oversized);
    cluster.runFor(20_000);
    submitToSmallDisks(job);

    assertThat(cluster.awaitCommit(job).summary().elapsedMillis()).isLessThan(30_000);
    assertThat(cluster.awaitCommit(oversized).attempts().reruns()).isZero();
  }

  @Test
  void anOversizedJobThatStorageRefusesFailsWithTheSizes() {
    ModelJob oversized = new ModelJob("oversized", 40, 1);
    oversized.storageAcceptsReplicas = false;
    job.storageAcceptsReplicas = false;
    cluster.workers.forEach(worker -> worker.diskCapacityBytes = 0);
    cluster.runFor(1_000);
    submitToSmallDisks(oversized);
    cluster.runFor(20_000);
    submitToSmallDisks(job);

    assertThat(cluster.awaitEnd(oversized).summary().failure()).contains("map output needs about");
    cluster.awaitCommit(job);
  }

  @ParameterizedTest
  @CsvSource({"4, job", "8, second"})
  void twoJobsThatFillTheDisksTogetherRunInTurnWithoutReplicas(
      int priority, String expectedFirstId) {
    ModelJob second = new ModelJob("second", 16, 1);
    second.request.setPriority(priority);
    submitWithoutReplicas(job);
    cluster.runFor(priority == 8 ? 2_500 : 0);
    submitWithoutReplicas(second);
    JobStatus first =
        Collections.min(
            List.of(cluster.awaitCommit(job), cluster.awaitCommit(second)),
            Comparator.comparing(status -> status.summary().endEpochMillis()));
    assertThat(first.summary().id()).isEqualTo(expectedFirstId);
    assertThat(first.attempts().reruns()).isZero();
  }

  @Test
  void twoJobsWithoutReplicasCommitOnDisksThatWereAlwaysSmall() {
    ModelJob second = new ModelJob("second", 16, 1);
    cluster.workers.forEach(worker -> worker.diskCapacityBytes = 5 * job.segmentBytes);
    cluster.runFor(1_000);
    submitWithoutReplicas(job);
    submitWithoutReplicas(second);

    cluster.awaitCommit(job);
    cluster.awaitCommit(second);
  }

  @Test
  void anOversizedJobWithoutReplicasYieldsTheDisks() {
    ModelJob oversized = new ModelJob("oversized", 40, 1);
    cluster.workers.forEach(worker -> worker.diskCapacityBytes = 0);
    cluster.runFor(1_000);
    submitWithoutReplicas(oversized);
    cluster.runFor(20_000);
    submitWithoutReplicas(job);

    assertThat(cluster.awaitCommit(job).summary().elapsedMillis())
        .as("the small job's duration")
        .isLessThan(30_000);
    assertThat(cluster.awaitEnd(oversized).summary().failure()).contains("map output needs about");
  }

  @Test
  void aJobWithoutReplicasDoesNotWaitForTheDiskSpaceOfAJobWithoutStorage() {
    ModelJob second = new ModelJob("second", 16, 1);
    submitWithoutReplicas(job);
    submitWithoutReplicas(second);
    job.outcomeEditor =
        job.outcomeEditor.andThen(
            (_, ended) -> {
              if (ended.getResult().hasReduce()) {
                ended.setFailure(
                    AttemptFailure.newBuilder().setCause(FailureCause.STORAGE_UNAVAILABLE));
              }
            });

    cluster.awaitCommit(second);
  }

  /** Neither storage nor a peer accepts a replica of the job's map outputs. */
  private void submitWithoutReplicas(ModelJob submitted) {
    submitted.storageAcceptsReplicas = false;
    submitToSmallDisks(submitted);
    submitted.replicasSucceed = false;
  }

  /** The disks hold 20 map outputs in all. */
  private void submitToSmallDisks(ModelJob submitted) {
    cluster.workers.forEach(worker -> worker.diskCapacityBytes = 5 * submitted.segmentBytes);
    submitted.replicasSucceed = true;
    submitted
        .request
        .setVerify(VerifyMode.VERIFY_OFF)
        .setBackupsEnabled(!submitted.storageAcceptsReplicas);
    submitted.outcomeEditor =
        (workerId, ended) -> {
          if (ended.getResult().hasMap() && cluster.getWorker(workerId).getFreeDiskBytes() == 0) {
            ended.setFailure(AttemptFailure.newBuilder().setCause(FailureCause.WORKER_FAULT));
          }
        };
    cluster.submitJob(submitted);
  }

  private ModelJob submitBacklog(int mapCount) {
    ModelJob backlog = new ModelJob("backlog", mapCount, 0);
    backlog.mapCpuMillis = 3_600_000;
    backlog.request.setPriority(0).setVerify(VerifyMode.VERIFY_OFF);
    cluster.submitJob(backlog);
    cluster.runFor(1_000);
    return backlog;
  }

  private void failAttempts(FailureCause cause, Predicate<String> isFailingWorker) {
    job.outcomeEditor =
        (workerId, ended) -> {
          if (isFailingWorker.test(workerId)) {
            ended.setFailure(AttemptFailure.newBuilder().setCause(cause));
          }
        };
    cluster.submitJob(job);
  }
}
