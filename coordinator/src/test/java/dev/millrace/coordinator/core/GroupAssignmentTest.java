package dev.millrace.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.coordinator.core.model.DiskBoundCluster;
import dev.millrace.coordinator.core.model.ModelCluster;
import dev.millrace.coordinator.core.model.ModelJob;
import dev.millrace.coordinator.core.model.ModelWorker;
import dev.millrace.coordinator.core.state.CoreConfig;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.JobStatus;
import dev.millrace.protocol.PartitionGroups;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.GroupMember;
import dev.millrace.protocol.message.TaskKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reduce attempts for consecutive partitions that share one slot and one fetch. */
class GroupAssignmentTest {
  private final ModelCluster cluster = new ModelCluster(CoreConfig.DEFAULT, 1);
  private final ModelJob job = new ModelJob("job", 16, 64);

  GroupAssignmentTest() {
    cluster.linkBytesPerMilli = 10_000_000;
    cluster.addWorkers(4, 2);
  }

  /** In the last three cases a partition has 200 MiB, and a slot has memory for two. */
  @ParameterizedTest
  @CsvSource({
    "16, 8, 1000, 1", "16, 64, 1000, 8", "16, 1024, 1000, 64",
    "16, 32, 13107200, 2", "16, 16, 13107200, 2", "2000, 32, 104857, 4"
  })
  void groupsFormFewEvenWavesAndSpillOnlyToAvoidSmallReads(
      int mapCount, int reducerCount, long segmentBytes, int expectedSize) {
    ModelJob sized = new ModelJob("sized", mapCount, reducerCount);
    sized.segmentBytes = segmentBytes;
    sized.mapCpuMillis = 100;
    sized.reduceCpuMillis = 100;
    JobStatus status = cluster.runJob(sized);

    assertThat(status.attempts().started()).isEqualTo(mapCount + reducerCount);
    for (ModelWorker worker : cluster.workers) {
      assertThat(listGroups(worker).subList(0, 2))
          .extracting(List::size)
          .containsOnly(expectedSize);
    }
  }

  @Test
  void aGroupAndItsBackupDivideTheirPartitionsOnceBothHaveFetched() {
    var large = new ModelCluster(CoreConfig.DEFAULT, 1);
    large.addWorkers(20, 2);
    var shuffle = new ModelJob("shuffle", 100, 240);
    shuffle.segmentBytes = 100 << 10;
    shuffle.reduceCpuMillis = 6_000;
    large.submitJob(shuffle);
    large.runUntil(() -> large.getStatus(shuffle).summary().maps().finished() >= 80);
    large.workers.getFirst().inboundSlowdown = 30;
    large.runFor(1_500);
    large.addWorkers(1, 2);
    large.runFor(4_000);
    large.workers.getFirst().inboundSlowdown = 1;

    assertThat(large.awaitCommit(shuffle).attempts().backups()).isGreaterThan(6);
    assertThat(large.getTimeline(shuffle))
        .filteredOn(attempt -> attempt.state() == AttemptState.CANCELLED)
        .filteredOn(attempt -> attempt.endEpochMillis() - attempt.startEpochMillis() > 1_000)
        .as("only the first partition of each of the two groups")
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void onlyTheUnfinishedPartitionsOfALostWorkerRunAgainAndAreDivided() {
    job.replicasSucceed = true;
    runUntilHalfFinished();
    cluster.workers.getFirst().killProcess();

    assertThat(cluster.awaitCommit(job).attempts().lost()).isEqualTo(8);
    assertThat(listRepeatedGroups())
        .hasSize(8)
        .allMatch(group -> group.size() == 1 && group.getFirst().getTaskIndex() % 8 >= 4);
  }

  @Test
  void aFailureSpendsAnAttemptOnlyOfItsOwnPartitionWhichThenRunsAlone() {
    job.request.setMaxAttempts(2);
    job.outcomeEditor =
        (_, ended) -> {
          AttemptId id = ended.getAttempt();
          int failingNumber = id.getTaskIndex() == 0 ? 0 : 1;
          if (id.getKind() == TaskKind.REDUCE
              && id.getTaskIndex() < 40
              && id.getNumber() <= failingNumber) {
            ended
                .getFailureBuilder()
                .setCause(
                    id.getNumber() == failingNumber
                        ? FailureCause.USER_CODE
                        : FailureCause.GROUP_ABORTED);
          }
        };

    assertThat(cluster.runJob(job).attempts().failed()).isEqualTo(40);
    assertThat(listRepeatedGroups())
        .anyMatch(group -> group.size() > 1)
        .filteredOn(group -> group.getFirst().getTaskIndex() == 0)
        .extracting(List::size)
        .containsExactly(1);
  }

  @Test
  void aNewLeaderAdoptsHalfFinishedGroupsWithOneSlotEach() {
    runUntilHalfFinished();
    cluster.restartCoordinator();
    cluster.runFor(1_000);

    assertThat(cluster.getStatus(job).summary().reduces().running()).isEqualTo(8);
    cluster.awaitCommit(job);
    assertThat(cluster.startedAttempts).hasSize(job.mapCount + job.reducerCount);
  }

  @Test
  void aHigherPriorityPreemptsAllMembersOfOneGroup() {
    runUntilHalfFinished();
    ModelJob high = new ModelJob("high", 1, 0);
    high.request.setPriority(8);

    assertThat(cluster.runJob(high).summary().elapsedMillis()).isLessThan(1_200);
    assertThat(cluster.awaitCommit(job).attempts().preempted()).isEqualTo(4);
  }

  @Test
  void theWaitingMembersOfAFrozenGroupAreRacedInParallel() {
    runUntilHalfFinished();
    long freezeMillis = cluster.getNowMillis();
    cluster.workers.getFirst().freezeExecutor();
    JobStatus status = cluster.awaitCommit(job);

    assertThat(status.attempts().backupsWon()).isEqualTo(4);
    assertThat(status.summary().endEpochMillis() - freezeMillis).isLessThan(6_000);
  }

  @Test
  void groupsThatWaitForMapsAreDividedWhenWorkersJoin() {
    ModelJob waiting = new ModelJob("waiting", 1, 64);
    cluster.submitJob(waiting);
    cluster.runFor(500);
    cluster.addWorkers(12, 2);

    // One map and two partitions take 1 s each.
    assertThat(cluster.awaitCommit(waiting).summary().elapsedMillis()).isLessThan(3_300);
  }

  @Test
  void aNewMapVersionInvalidatesFinishedAndWaitingMembers() {
    job.deterministic = false;
    Map<Integer, Long> latestFingerprints = new HashMap<>();
    job.outcomeEditor =
        (_, ended) -> {
          if (ended.getAttempt().getKind() == TaskKind.REDUCE) {
            latestFingerprints.put(
                ended.getAttempt().getTaskIndex(),
                ended.getResult().getReduce().getMapFingerprint());
          }
        };
    runUntilHalfFinished();
    cluster.workers.getFirst().killProcess();

    assertThat(cluster.awaitCommit(job).attempts().failed()).isZero();
    assertThat(Set.copyOf(latestFingerprints.values())).hasSize(1);
  }

  @Test
  void eachMemberMustHaveConsumedTheWinningMapVersions() {
    job.outcomeEditor =
        (_, ended) -> {
          AttemptId id = ended.getAttempt();
          if (id.getKind() == TaskKind.REDUCE && id.getTaskIndex() == 5 && id.getNumber() == 0) {
            ended.getResultBuilder().getReduceBuilder().setMapFingerprint(1);
          }
        };
    cluster.runJob(job);

    assertThat(listRepeatedGroups())
        .extracting(group -> group.getFirst().getTaskIndex())
        .containsExactly(5);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 4"})
  void theLastGroupsAreDividedOnlyWhileDisksAreIdle(boolean isSaturated, int expectedSize) {
    DiskBoundCluster model = new DiskBoundCluster(1);
    ModelJob shuffle = model.createFullShuffle("shuffle", 320);
    shuffle.request.setBackupsEnabled(false).setPriority(8);
    ModelWorker victim = model.cluster.workers.getFirst();
    model.cluster.submitJob(shuffle);
    model.cluster.runUntil(
        () -> model.cluster.getStatus(shuffle).summary().maps().finished() == shuffle.mapCount);
    victim.cpuSlowdown = 1_000;
    if (isSaturated) {
      model.cluster.submitJob(model.createRollup("scan", 1));
    }
    model.cluster.runFor(12_000);
    victim.killProcess();
    model.cluster.awaitCommit(shuffle);

    assertThat(model.cluster.workers.stream().flatMap(worker -> listGroups(worker).stream()))
        .filteredOn(group -> group.getFirst().getNumber() > 0)
        .extracting(List::size)
        .containsOnly(expectedSize);
  }

  private void runUntilHalfFinished() {
    cluster.submitJob(job);
    cluster.runUntil(() -> cluster.getStatus(job).summary().reduces().finished() == 32);
  }

  private List<List<AttemptId>> listRepeatedGroups() {
    return cluster.workers.stream()
        .flatMap(worker -> listGroups(worker).stream())
        .filter(group -> group.getFirst().getNumber() > 0)
        .toList();
  }

  private static List<List<AttemptId>> listGroups(ModelWorker worker) {
    return worker.receivedStarts.stream()
        .filter(start -> start.getAttempt().getKind() == TaskKind.REDUCE)
        .map(
            start ->
                PartitionGroups.listMembers(start).stream().map(GroupMember::getAttempt).toList())
        .toList();
  }
}
