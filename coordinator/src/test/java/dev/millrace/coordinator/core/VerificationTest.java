package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.VerifyMode;
import dev.millrace.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that run twice, so that a nondeterministic job fails. */
class VerificationTest {
  private final ModelCluster cluster = new ModelCluster(CoreConfig.DEFAULT, 1);

  @ParameterizedTest
  @CsvSource({
    "4, 1, 1, Map",
    "4, 1, 1, Reduce",
    "4, 6, 4, Map",
    "4, 400, 4, Map",
    "4, 4, 400, Reduce",
    "1, 1, 1, Map",
    "1, 1, 1, Reduce",
    "4, 8, 4, Map",
    "4, 8, 4, Reduce",
    "4, 8, 8, Reduce",
    "4, 4, 0, Map"
  })
  void theSampleFindsANondeterministicStage(
      int slotCount, int mapCount, int reducerCount, String stage) {
    cluster.addWorkers(1, slotCount);
    ModelJob job = createJob(mapCount, reducerCount, VerifyMode.VERIFY_SAMPLE);
    job.noise = 0.1;
    job.deterministic = !stage.equals("Map");
    job.deterministicOutput = !stage.equals("Reduce") && reducerCount > 0;
    cluster.submitJob(job);

    assertThat(cluster.awaitEnd(job).summary().failure())
        .matches(stage + " \\d+ is nondeterministic: .*--verify off");
    assertThat(cluster.storageOperations)
        .noneMatch(StorageOperation.AssembleOutput.class::isInstance);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 5", "16, 0", "16, 3", "16, 5"})
  void theSampleFindsTheOnlyPartitionThatHasRows(int slotCount, int partition) {
    cluster.addWorkers(1, slotCount);
    ModelJob job = createJob(1, 6, VerifyMode.VERIFY_SAMPLE);
    job.deterministicOutput = false;
    job.outcomeEditor =
        (_, ended) -> {
          if (ended.getAttempt().getKind() == TaskKind.REDUCE
              && ended.getAttempt().getTaskIndex() != partition) {
            ended.getResultBuilder().getOutputsBuilder(0).setLength(0).setRecordCount(0);
          }
        };
    cluster.submitJob(job);

    assertThat(cluster.awaitEnd(job).summary().failure())
        .startsWith("Reduce " + partition + " is nondeterministic");
  }

  @Test
  void aFailoverDuringTheSecondRunDoesNotSkipTheSample() {
    cluster.addWorkers(1, 1);
    ModelJob job = createJob(1, 1, VerifyMode.VERIFY_SAMPLE);
    job.deterministicOutput = false;
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.startedAttempts.size() == 3);
    cluster.runFor(100);
    cluster.restartCoordinator();

    assertThat(cluster.awaitEnd(job).summary().failure())
        .startsWith("Reduce 0 is nondeterministic");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "7, 8", "796, 8"})
  void theSampleDelaysNothingWithSmallPartitions(int mapCount, int reducerCount) {
    cluster.addWorkers(2, 4);
    ModelJob unverified = new ModelJob("unverified", mapCount, reducerCount);
    long unverifiedMillis = cluster.runJob(unverified).summary().elapsedMillis();

    JobStatus status = cluster.runJob(createJob(mapCount, reducerCount, VerifyMode.VERIFY_SAMPLE));

    assertThat(status.summary().elapsedMillis())
        .as("elapsed time with verification")
        .isLessThanOrEqualTo(unverifiedMillis * 102 / 100);
    assertThat(status.attempts().verifications()).isLessThanOrEqualTo(2L + mapCount / 100);
    assertThat(status.attempts().backups()).isZero();
    // The unverified job has neither kind of attempt.
    assertThat(cluster.workers.stream().flatMap(worker -> worker.receivedStarts.stream()))
        .filteredOn(start -> start.getVerifiesPrefix() || start.getAttempt().getNumber() > 0)
        .extracting(start -> start.getAttempt().getKind())
        .contains(TaskKind.MAP, TaskKind.REDUCE);
  }

  @Test
  @ExpectedFailure(bug = "sample-adds-reduce-wave", message = "elapsed time with verification")
  void theSampleDelaysNothingAfterAShortWaveOfMaps() {
    theSampleDelaysNothingWithSmallPartitions(61, 8);
  }

  /** Small tasks in an idle slot, full waves of large tasks, and a long stage. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1000, 2",
    "7, 5, 1000, 2",
    "8, 8, 67108864, 0",
    "64, 8, 67108864, 0",
    "800, 8, 67108864, 1"
  })
  void theSampleIsSmallAndDelaysNothing(
      int mapCount, int reducerCount, long splitBytes, int expectedPairCount) {
    cluster.addWorkers(2, 4);
    ModelJob unverified = new ModelJob("unverified", mapCount, reducerCount);
    ModelJob job = createJob(mapCount, reducerCount, VerifyMode.VERIFY_SAMPLE);
    for (ModelJob each : List.of(unverified, job)) {
      each.splitBytes = splitBytes;
      each.segmentBytes = splitBytes / 256;
    }
    long unverifiedMillis = cluster.runJob(unverified).summary().elapsedMillis();
    JobStatus status = cluster.runJob(job);

    assertThat(status.summary().elapsedMillis()).isLessThanOrEqualTo(unverifiedMillis * 102 / 100);
    assertThat(status.attempts().verifications())
        .isBetween((long) expectedPairCount, 2L * expectedPairCount);
    assertThat(status.attempts().backups()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void allRunsEveryTaskTwiceAndCountsItOnce(int workerCount) {
    cluster.addWorkers(workerCount, 1);

    JobStatus status = cluster.runJob(createJob(10, 3, VerifyMode.VERIFY_ALL));

    assertThat(status.attempts().started()).isEqualTo(26);
    assertThat(status.attempts().verifications()).isEqualTo(13);
    assertThat(cluster.workers.getFirst().receivedStarts)
        .allMatch(StartAttempt::getNeedsOtherExecutor);
  }

  @Test
  void allFindsOneNondeterministicTaskAcrossAFailover() {
    cluster.addWorkers(1, 1);
    ModelJob job = createJob(10, 1, VerifyMode.VERIFY_ALL);
    job.outcomeEditor =
        (_, ended) -> {
          if (ended.getAttempt().getTaskIndex() == 7) {
            ended.getResultBuilder().getMapBuilder().setDigest(cluster.getNowMillis());
          }
        };
    cluster.submitJob(job);
    cluster.runFor(15_800); // During the second attempt of map 7.
    cluster.restartCoordinator();

    assertThat(cluster.awaitEnd(job).summary().failure()).startsWith("Map 7 is nondeterministic");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void aDifferentPrefixOutweighsThoseThatAgree(int mapIndex) {
    cluster.addWorkers(2, 4);
    ModelJob job = createJob(8, 1, VerifyMode.VERIFY_SAMPLE);
    job.splitBytes = 64 << 20;
    job.outcomeEditor =
        (_, ended) -> {
          if (ended.getResult().hasMap() && ended.getAttempt().getTaskIndex() == mapIndex) {
            ended
                .getResultBuilder()
                .setIsPrefixVerified(false)
                .setIsPrefixDifferent(true)
                .getMapBuilder()
                .setDigest(cluster.getNowMillis());
          }
        };
    cluster.submitJob(job);
    assertThat(cluster.awaitEnd(job).summary().failure())
        .startsWith("Map " + mapIndex + " is nondeterministic");
  }

  @Test
  void aRerunWithAnotherDigestFailsTheJob() {
    cluster.addWorkers(4, 1);
    ModelJob job = createJob(40, 4, VerifyMode.VERIFY_SAMPLE);
    job.deterministic = false;
    cluster.scheduleAction(2_500, cluster.workers.getFirst()::killProcess);
    cluster.submitJob(job);

    assertThat(cluster.awaitEnd(job).summary().elapsedMillis()).isLessThan(5_000);
    assertThat(cluster.getStatus(job).summary().failure()).contains("is nondeterministic");
  }

  private static ModelJob createJob(int mapCount, int reducerCount, VerifyMode mode) {
    ModelJob job = new ModelJob("job", mapCount, reducerCount);
    job.request.setVerify(mode);
    return job;
  }
}
