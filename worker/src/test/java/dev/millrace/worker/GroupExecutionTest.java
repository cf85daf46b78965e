package dev.millrace.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.format.record.PartitionHash;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a group of four partitions in a real executor. */
@Timeout(120)
final class GroupExecutionTest {
  private static final int PARTITION_COUNT = 4;

  private final List<AttemptId> members = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();
  private TestWorker worker;
  private DefineJob job;
  private long computeNanos;

  @BeforeEach
  void startWorker(@TempDir Path directory) throws Exception {
    worker = new TestWorker(directory);
    job = worker.defineJob(worker.createJavaJob(1).setReducerCount(PARTITION_COUNT));
  }

  @AfterEach
  void stopWorker() {
    worker.close();
  }

  @Test
  void membersThatRemainAfterCancellationsTakeOverTheFetch() throws Exception {
    startGroup("plain");
    worker.coordinator.waitForPhase(members.get(0), AttemptPhase.FETCHING);
    worker.coordinator.waitForPhase(members.get(1), AttemptPhase.WAITING_IN_GROUP);

    worker.cancelAttempt(members.get(0));
    worker.cancelAttempt(members.get(2));
    worker.coordinator.waitForPhase(members.get(1), AttemptPhase.FETCHING);
    publishLocation(0);

    assertThat(takeOutcomes()).containsExactly("CANCELLED", "result", "CANCELLED", "result");
  }

  @Test
  void mapsRunInTheSlotOfAFetchingGroupWhichReducesOnlyAfterThem() throws Exception {
    startGroup("plain");
    worker.coordinator.waitForPhase(members.getFirst(), AttemptPhase.FETCHING);
    AttemptId rerun = Fixtures.createAttempt(job, TaskKind.MAP, 0, 1);
    assertThat(worker.coordinator.takeEnd(worker.startMap(rerun, "a")).hasResult()).isTrue();
    AttemptId sleeping = worker.startMap(rerun.toBuilder().setNumber(2).build(), "sleep");
    worker.coordinator.waitForPhase(sleeping, AttemptPhase.MAPPING, AttemptPhase.FINISHING);

    publishLocation(0);
    for (int count = 0; count < 3; count++) {
      worker.coordinator.takeMessage(
          message ->
              message.getHeartbeat().getAttemptsList().stream()
                  .anyMatch(
                      progress ->
                          progress.getPhase() == AttemptPhase.FETCHING
                              && progress.getFetchedMapCount() == 1));
    }
    worker.cancelAttempt(sleeping);

    assertThat(takeOutcomes()).containsOnly("result");
  }

  @Test
  void interruptOfTheCurrentMemberDoesNotReachTheNext() throws Exception {
    startGroup("sleep");
    publishLocation(0);
    worker.coordinator.waitForPhase(members.get(1), AttemptPhase.REDUCING);

    worker.cancelAttempt(members.get(1));

    assertThat(takeOutcomes()).containsExactly("result", "CANCELLED", "result", "result");
    assertThat(computeNanos).isPositive();
  }

  @Test
  void laterMemberIsVerifiedInAnotherExecutor() throws Exception {
    startGroup("plain");
    publishLocation(0);
    List<Long> pids = new ArrayList<>();
    for (AttemptId member : members) {
      pids.add(TestWorker.getExecutorPid(worker.coordinator.takeEnd(member)));
    }
    AttemptId second = members.get(2).toBuilder().setNumber(1).build();

    worker.coordinator.send(
        CoordinatorMessage.newBuilder()
            .setStartAttempt(
                StartAttempt.newBuilder().setAttempt(second).setNeedsOtherExecutor(true)));

    assertThat(TestWorker.getExecutorPid(worker.coordinator.takeEnd(second))).isNotIn(pids);
  }

  @ParameterizedTest
  @CsvSource({
    "fail, USER_CODE, result",
    "exit, EXECUTOR_EXIT, GROUP_ABORTED",
    "retain more, MEMORY_LIMIT, GROUP_ABORTED"
  })
  void chargesOnlyTheMemberThatCausedAFailure(String action, String cause, String laterOutcome)
      throws Exception {
    startGroup(action);
    publishLocation(0);

    List<String> outcomes = takeOutcomes();

    assertThat(outcomes.getFirst()).isIn("result", laterOutcome); // It may have been syncing.
    assertThat(outcomes).endsWith(cause, laterOutcome, laterOutcome);
  }

  @Test
  void memberRunsAloneIfOnlyItsGroupExceedsTheScratchLimit() throws Exception {
    int mapCount = 8;
    job = worker.defineJob(worker.createJavaJob(mapCount).setReducerCount(PARTITION_COUNT));
    String input =
        IntStream.range(0, 3000)
            .mapToObj(index -> index + "x".repeat(1000))
            .collect(Collectors.joining("\n"));
    for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
      worker.runMap(job, mapIndex, input);
      publishLocation(mapIndex);
    }

    startMembers();

    assertThat(TestWorker.readOutput(job, worker.coordinator.takeEnd(members.getFirst())).lines())
        .hasSizeBetween(600, 900)
        .allMatch(row -> row.endsWith("\t" + mapCount));
    assertThat(worker.coordinator.takeEnd(members.getLast()).getFailure().getCause())
        .isEqualTo(FailureCause.GROUP_ABORTED);
  }

  /** Gives each partition one key, and the second one that makes the reducer do {@code action}. */
  private void startGroup(String action) throws Exception {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      keys.add(findKey(partition == 1 ? action + " in reduce" : "key", partition));
    }
    worker.runMap(job, 0, String.join("\n", keys));
    startMembers();
  }

  private void startMembers() {
    StartAttempt.Builder start = StartAttempt.newBuilder();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      members.add(Fixtures.createAttempt(job, TaskKind.REDUCE, partition, 0));
    }
    start.setAttempt(members.getFirst());
    members.stream().skip(1).forEach(id -> start.addFurtherMembersBuilder().setAttempt(id));
    worker.coordinator.send(CoordinatorMessage.newBuilder().setStartAttempt(start));
  }

  private void publishLocation(int mapIndex) {
    AttemptId map = Fixtures.createAttempt(job, TaskKind.MAP, mapIndex, 0);
    worker.coordinator.send(
        CoordinatorMessage.newBuilder()
            .setLocationDelta(Fixtures.createDelta(mapIndex, map, worker.getSource())));
  }

  /** Checks the rows of each successful member. */
  private List<String> takeOutcomes() throws Exception {
    List<String> outcomes = new ArrayList<>();
    for (AttemptId member : members) {
      AttemptEnded ended = worker.coordinator.takeEnd(member);
      outcomes.add(ended.hasResult() ? "result" : ended.getFailure().getCause().name());
      if (ended.hasResult()) {
        computeNanos += ended.getComputeNanos();
        assertThat(TestWorker.readOutput(job, ended))
            .isEqualTo(keys.get(member.getTaskIndex()) + "\t1\n");
      }
    }
    return outcomes;
  }

  private static String findKey(String prefix, int partition) {
    for (int suffix = 0; ; suffix++) {
      byte[] key = (prefix + suffix).getBytes(UTF_8);
      if (PartitionHash.getPartition(key, 0, key.length, PARTITION_COUNT) == partition) {
        return prefix + suffix;
      }
    }
  }
}
