package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.Request;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.MapResult;
import dev.millrace.protocol.message.VerifyMode;
import dev.millrace.testsupport.ExpectedFailure;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A result that omits records counts only if another machine omits the same ones. */
class SkippedRecordsTest {
  private final ModelCluster cluster = ModelCluster.withWorkers(3);
  private final ModelJob job = new ModelJob("job", 12, 2);

  @ParameterizedTest
  @EnumSource(names = {"VERIFY_OFF", "VERIFY_SAMPLE", "VERIFY_ALL"})
  void recordsThatOneMachineSkipsAreMapped(VerifyMode mode) {
    job.request.setVerify(mode);
    submitJob((workerId, _) -> workerId.equals("worker-0") ? 5 : 0);
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 100L);
  }

  @Test
  void recordsThatAllMachinesSkipStaySkipped() {
    submitJob((workerId, _) -> workerId.equals("worker-0") ? 5 : 1);
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 99L);
  }

  @Test
  void aSoleWorkerConfirmsItsOwnResult() {
    cluster.workers.stream().skip(1).forEach(ModelWorker::killProcess);
    submitJob((_, attempt) -> attempt.getNumber() == 0 ? 5 : 1);
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 99L);
  }

  @Test
  void aRerunThatSkipsMoreDoesNotReplaceTheLostOutput() {
    job.request.setVerify(VerifyMode.VERIFY_OFF);
    submitJob((_, attempt) -> attempt.getNumber() == 1 ? 5 : 0);
    cluster.runFor(2_500);
    cluster.workers.getFirst().killProcess();
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 100L);
  }

  @Test
  void aMapThatNeverSkipsTheSameRecordsFailsTheJob() {
    submitJob((_, attempt) -> attempt.getNumber() + 1);
    assertThat(cluster.awaitEnd(job).summary().failure()).contains("another attempt mapped");
  }

  @ParameterizedTest
  @EnumSource(names = {"EXECUTOR_KILLED", "STORAGE_UNAVAILABLE", "RESOURCE_ERROR"})
  void temporaryFailuresOfTheOtherWorkerDoNotLetAWorkerConfirmItself(FailureCause cause) {
    cluster.workers.getLast().killProcess();
    submitJob((workerId, _) -> workerId.equals("worker-0") ? 5 : 0);
    failConfirmations(cause, 4);
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 100L);
  }

  @ParameterizedTest
  @EnumSource(names = {"STORAGE_REFUSED", "STORAGE_UNAVAILABLE", "WORKER_FAULT"})
  void theOnlyWorkerThatCanRunATaskConfirmsItself(FailureCause cause) {
    cluster.workers.getLast().killProcess();
    submitJob((_, _) -> 1);
    failConfirmations(cause, Integer.MAX_VALUE);
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 99L);
  }

  @Test
  @ExpectedFailure(bug = "bad-record-waits-for-busy-worker", message = "but was: RUNNING")
  void doesNotWaitForWorkersThatAHigherPriorityHolds() {
    ModelJob billing = new ModelJob("billing", 2, 0);
    billing.mapCpuMillis = 3_600_000;
    billing.request.setPriority(8).setVerify(VerifyMode.VERIFY_OFF);
    cluster.submitJob(billing);
    submitJob((_, _) -> 1);
    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 99L);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  @ExpectedFailure(bug = "drained-restart-confirms-own-skips", message = "\"mapped\"=1140L")
  void waitsForAHealthyWorkerThatRestartsAfterADrainOrDuringAFailover(boolean drains) {
    cluster.workers.get(1).killProcess();
    cluster.runFor(130_000);
    ModelWorker healthy = cluster.workers.getLast();
    if (drains) {
      cluster.sendRequest(new Request.DrainWorker(ModelCluster.ADMINISTRATOR, healthy.id, true));
    }
    healthy.killProcess();
    if (!drains) {
      cluster.restartCoordinator();
    }
    submitJob((workerId, _) -> workerId.equals("worker-0") ? 5 : 0);
    cluster.runFor(100_000);

    healthy.restartProcess(true);

    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 100L);
  }

  @Test
  void waitsForAHealthyWorkerThatRestarts() {
    cluster.workers.stream().skip(1).forEach(ModelWorker::killProcess);
    submitJob((workerId, _) -> workerId.equals("worker-0") ? 5 : 0);
    cluster.runFor(60_000);
    cluster.workers.getLast().restartProcess(true);

    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 100L);
  }

  @ParameterizedTest
  @CsvSource({"8, 100000", "4, 3600000"})
  void busyHealthyWorkersConfirmSkippedRecords(int otherPriority, int otherMapMillis) {
    ModelJob other = new ModelJob("other", 2, 0);
    other.mapCpuMillis = otherMapMillis;
    other.request.setPriority(otherPriority).setVerify(VerifyMode.VERIFY_OFF);
    cluster.submitJob(other);
    job.request.setPriority(4);
    cluster.runFor(500);
    String idleId =
        cluster.workers.stream()
            .filter(worker -> worker.receivedStarts.isEmpty())
            .findFirst()
            .orElseThrow()
            .id;
    submitJob((workerId, _) -> workerId.equals(idleId) ? 5 : 1);

    assertThat(cluster.awaitCommit(job).counters()).containsEntry("mapped", 12 * 99L);
  }

  @Test
  @ExpectedFailure(bug = "confirmation-on-hung-worker-gets-no-backup", message = "but was: RUNNING")
  void aConfirmationOnAHungWorkerGetsABackup() {
    cluster.workers.getLast().killProcess();
    cluster.workers.getFirst().cpuSlowdown = 1_000_000;
    submitJob((_, attempt) -> attempt.getTaskIndex() == 5 ? 1 : 0);

    cluster.awaitCommit(job);
  }

  /** Fails the first attempts on worker-1 of each map that has run on worker-0. */
  private void failConfirmations(FailureCause cause, int maxFailureCount) {
    Map<Integer, Integer> failureCounts = new HashMap<>();
    job.outcomeEditor =
        job.outcomeEditor.andThen(
            (workerId, ended) -> {
              int mapIndex = ended.getAttempt().getTaskIndex();
              if (!ended.getResult().hasMap()) {
                return;
              }
              if (workerId.equals("worker-0")) {
                failureCounts.putIfAbsent(mapIndex, 0);
              } else if (failureCounts.containsKey(mapIndex)
                  && failureCounts.merge(mapIndex, 1, Integer::sum) <= maxFailureCount) {
                ended.setFailure(AttemptFailure.newBuilder().setCause(cause));
              }
            });
  }

  private void submitJob(ToIntBiFunction<String, AttemptId> skippedCounts) {
    job.request.setMaxBadRecords(1_000);
    job.outcomeEditor =
        (workerId, ended) -> {
          if (ended.getResult().hasMap()) {
            int skippedCount = skippedCounts.applyAsInt(workerId, ended.getAttempt());
            MapResult.Builder map =
                ended.getResultBuilder().putCounters("mapped", 100L - skippedCount).getMapBuilder();
            if (skippedCount > 0) {
              map.setDigest(-skippedCount).setSkippedDigest(skippedCount);
              map.getBadRecordsBuilder().setRecordCount(skippedCount);
            }
          }
        };
    cluster.submitJob(job);
  }
}
