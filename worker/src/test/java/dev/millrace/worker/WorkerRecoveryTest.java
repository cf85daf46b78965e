package dev.millrace.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.LeaderClaim;
import dev.millrace.protocol.message.Ping;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.transport.Frames;
import dev.millrace.worker.disk.InventoryFile;
import dev.millrace.worker.disk.JobPaths;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class WorkerRecoveryTest {
  private TestWorker worker;
  private FakeCoordinator coordinator;
  private DefineJob job;

  @BeforeEach
  void startWorker(@TempDir Path directory) throws Exception {
    worker = new TestWorker(directory);
    coordinator = worker.coordinator;
    job = worker.defineJob(worker.createJavaJob(2));
  }

  @AfterEach
  void stopWorker() {
    worker.close();
  }

  private void sendLocation(FakeCoordinator leader, int index, AttemptEnded map) {
    leader.send(
        CoordinatorMessage.newBuilder()
            .setLocationDelta(Fixtures.createDelta(index, map.getAttempt(), worker.getSource())));
  }

  @Test
  void reducerContinuesUnderTheSuccessorOfASuspendedLeader() throws Exception {
    AttemptEnded first = worker.runMap(job, 0, "a\nb\n");
    AttemptEnded second = worker.runMap(job, 1, "b\n");
    AttemptId reduce = worker.startReduce(job);
    sendLocation(coordinator, 0, first);
    coordinator.takeMessage(FakeCoordinator::reportsOneFetchedMap);

    coordinator.isSuspended = true;
    worker.standby.epoch = 2;
    worker.standby.isLeader = true;
    Register registration = worker.standby.takeRegistration();
    assertThat(registration.getRunningList()).containsExactly(reduce);
    assertThat(registration.getFinishedList()).containsExactly(first, second);
    sendLocation(worker.standby, 0, second); // The first map's segment was kept.
    assertThat(TestWorker.readOutput(job, worker.standby.takeEnd(reduce)))
        .isEqualTo("a\t1\nb\t2\n");
  }

  @Test
  void restartedWorkerServesItsMapOutputsUntilTheJobIsRemoved() throws Exception {
    AttemptEnded first = worker.runMap(job, 0, "a\n");
    AttemptEnded second = worker.runMap(job, 1, "a\n");

    assertThat(worker.restartWorker().getFinishedList()).containsExactly(first, second);
    AttemptId reduce = worker.startReduce(job);
    sendLocation(coordinator, 1, second);
    assertThat(
            coordinator
                .takeMessage(WorkerMessage::hasLocationRequest)
                .getLocationRequest()
                .getFirstEntryIndex())
        .isZero();
    sendLocation(coordinator, 0, first);
    assertThat(TestWorker.readOutput(job, coordinator.takeEnd(reduce))).isEqualTo("a\t2\n");

    worker.removeJob(job);
    await().forever().until(() -> !Files.exists(worker.getPaths(job).directory()));
    coordinator.disconnect();
    assertThat(coordinator.takeRegistration().getJobsList()).isEmpty();
  }

  @Test
  void servesAJobThatIsDefinedAgainWhileItIsBeingDeleted() throws Exception {
    AttemptId waiting = worker.startReduce(job);
    coordinator.waitForPhase(waiting, AttemptPhase.FETCHING);
    worker.removeJob(job);
    coordinator.send(CoordinatorMessage.newBuilder().setDefineJob(job));
    assertThat(coordinator.takeRegistration().getJobsList()).isEmpty();
    coordinator.takeEnd(waiting);

    coordinator.send(CoordinatorMessage.newBuilder().setDefineJob(job));
    sendLocation(coordinator, 0, worker.runMap(job, 0, "a\n"));
    sendLocation(coordinator, 1, worker.runMap(job, 1, "a\n"));
    assertThat(TestWorker.readOutput(job, coordinator.takeEnd(worker.startReduce(job))))
        .isEqualTo("a\t2\n");
  }

  @Test
  void registersAnInventoryThatExceedsAFrame() throws Exception {
    AttemptEnded first = worker.runMap(job, 0, "a\n");
    JobPaths paths = worker.getPaths(job);
    int extraCount = 20;
    for (int number = 1; number <= extraCount; number++) {
      AttemptEnded.Builder ended = first.toBuilder();
      ended.getAttemptBuilder().setNumber(number);
      ended.getResultBuilder().putCounters("c".repeat(Frames.MAX_FRAME_BYTES / 15), 1);
      Files.copy(
          paths.getMapOutputFile(first.getAttempt()), paths.getMapOutputFile(ended.getAttempt()));
      InventoryFile.appendAttempt(paths, ended.build().toByteString());
    }
    int finishedCount = worker.restartWorker().getFinishedCount();
    while (finishedCount <= extraCount) {
      finishedCount +=
          coordinator
              .takeMessage(WorkerMessage::hasInventoryPart)
              .getInventoryPart()
              .getFinishedCount();
    }
    assertThat(finishedCount).isEqualTo(1 + extraCount);
  }

  @Test
  void attemptsOfOneMapOwnSeparateFilesAndCancellingOneKeepsTheOther() throws Exception {
    AttemptId loser = worker.runMap(job, 0, "loser\n").getAttempt();
    AttemptEnded winner =
        coordinator.takeEnd(worker.startMap(loser.toBuilder().setNumber(1).build(), "winner\n"));
    assertThat(worker.getPaths(job).getMapOutputFile(loser)).exists();
    worker.cancelAttempt(loser);
    await().forever().until(() -> !Files.exists(worker.getPaths(job).getMapOutputFile(loser)));
    assertThat(worker.restartWorker().getFinishedList()).containsExactly(winner);

    sendLocation(coordinator, 0, winner);
    sendLocation(coordinator, 1, worker.runMap(job, 1, ""));
    assertThat(TestWorker.readOutput(job, coordinator.takeEnd(worker.startReduce(job))))
        .isEqualTo("winner\t1\n");
  }

  @Test
  void javaJobWithoutItsJarIsInvalid() throws Exception {
    DefineJob.Builder definition = worker.createJavaJob(1);
    definition.getProgramBuilder().clearArtifacts();
    AttemptId attempt = Fixtures.createAttempt(worker.defineJob(definition), TaskKind.MAP, 0, 0);

    var failure = coordinator.takeEnd(worker.startMap(attempt, "a\n")).getFailure();

    assertThat(failure.getCause()).isEqualTo(FailureCause.INVALID_JOB);
    assertThat(failure.getMessage()).contains("millrace-job.jar");
  }

  @Test
  void refusesToServeAnotherClusterFromTheSameDisk() throws Exception {
    worker.runMap(job, 0, "a\n");
    coordinator.clusterId = "other";
    worker.restartWorker();
    assertThat(worker.waitForFailure())
        .hasMessageContaining(
            "belongs to cluster cluster, but the coordinator leads cluster other");
  }

  @Test
  void tellsALeaderWithAStalledLogOfItsSuccessor() throws Exception {
    LeaderClaim claim = LeaderClaim.newBuilder().setHttpUrl("successor").build();
    worker.standby.ping = Ping.newBuilder().setLeader(claim).build();
    worker.standby.epoch = 0; // The worker refuses it, so only a probe can obtain the claim.
    worker.standby.isLeader = true;
    coordinator.ping = Ping.newBuilder().setNeedsSuccessorProbe(true).build();

    assertThat(
            coordinator
                .takeMessage(message -> message.getHeartbeat().hasLeader())
                .getHeartbeat()
                .getLeader())
        .isEqualTo(claim);
  }
}
