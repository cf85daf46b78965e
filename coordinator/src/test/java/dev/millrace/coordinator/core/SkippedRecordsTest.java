package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.MapResult;
import dev.millrace.protocol.message.VerifyMode;
import java.util.function.ToIntBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
