package dev.millrace.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.protocol.ShuffleFiles;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.message.WriteShuffleFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One worker downloads a replica of another's map output. */
@Timeout(120)
final class OutputTransferTest {
  private TestWorker source;
  private TestWorker peer;
  private DefineJob job;
  private AttemptEnded replicatedMap;
  private AttemptEnded ownMap;

  @BeforeEach
  void runOneMapOnEachWorker(@TempDir Path sourceDirectory, @TempDir Path peerDirectory)
      throws Exception {
    source = new TestWorker(sourceDirectory);
    peer = new TestWorker(peerDirectory);
    job = source.defineJob(source.createJavaJob(2));
    peer.coordinator.artifacts.putAll(source.coordinator.artifacts);
    peer.defineJob(job.toBuilder());
    AttemptEnded ended = source.runMap(job, 0, "a\nb\n");
    replicatedMap =
        AttemptEnded.newBuilder()
            .setAttempt(ended.getAttempt())
            .setShuffleFile(ShuffleFiles.describeFile(ended))
            .build();
    ownMap = peer.runMap(job, 1, "b\n");
  }

  @AfterEach
  void stopWorkers() {
    source.close();
    peer.close();
  }

  @Test
  void replicaIsServedAfterTheOriginalIsDeletedAndThePeerRestarts() throws Exception {
    assertThat(replicateOutput(replicatedMap)).isTrue();
    source.removeJob(job);

    assertThat(peer.restartWorker().getFinishedList()).containsExactly(ownMap, replicatedMap);
    assertThat(TestWorker.readOutput(job, peer.coordinator.takeEnd(startReduceOnPeer())))
        .isEqualTo("a\t1\nb\t2\n");
  }

  @Test
  void outputCanBeReplicatedAgainDirectlyAfterItsReplicaWasCancelled() throws Exception {
    assertThat(replicateOutput(replicatedMap)).isTrue();
    peer.cancelAttempt(replicatedMap.getAttempt());
    assertThat(replicateOutput(replicatedMap)).isTrue();

    assertThat(TestWorker.readOutput(job, peer.coordinator.takeEnd(startReduceOnPeer())))
        .isEqualTo("a\t1\nb\t2\n");
  }

  @Test
  void replicaOfACorruptOutputIsReportedAsLostWhenItIsFetched() throws Exception {
    Path file = source.getPaths(job).getMapOutputFile(replicatedMap.getAttempt());
    byte[] content = Files.readAllBytes(file);
    content[content.length - 1] ^= 1;
    Files.write(file, content);
    assertThat(replicateOutput(replicatedMap)).isTrue();
    startReduceOnPeer();

    WorkerMessage report = peer.coordinator.takeMessage(WorkerMessage::hasOutputLost);
    assertThat(report.getOutputLost().getAttempt()).isEqualTo(replicatedMap.getAttempt());
  }

  @Test
  void replicaOfAMissingOutputFails() throws Exception {
    Files.delete(source.getPaths(job).getMapOutputFile(replicatedMap.getAttempt()));

    assertThat(replicateOutput(replicatedMap)).isFalse();
    assertThat(peer.restartWorker().getFinishedList()).containsExactly(ownMap);
  }

  @Test
  void removingTheJobAbortsAStalledDownloadAndDeletesItsFile() throws Exception {
    try (ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      sendWriteCommand(replicatedMap, Fixtures.createSource("silent", silentPeer.getLocalPort()));
      try (Socket _ = silentPeer.accept()) {
        peer.removeJob(job);

        await()
            .atMost(Duration.ofSeconds(20))
            .untilAsserted(() -> assertThat(peer.getPaths(job).directory()).doesNotExist());
      }
    }
  }

  private boolean replicateOutput(AttemptEnded map) throws Exception {
    sendWriteCommand(map, source.getSource());
    return peer.coordinator
            .takeMessage(WorkerMessage::hasShuffleFileWritten)
            .getShuffleFileWritten()
            .getFile()
            .getLength()
        > 0;
  }

  private void sendWriteCommand(AttemptEnded map, ShuffleSource sender) {
    peer.coordinator.send(
        CoordinatorMessage.newBuilder()
            .setWriteShuffleFile(
                WriteShuffleFile.newBuilder()
                    .setJob(job.getJob())
                    .setFile(map.getShuffleFile())
                    .setSource(sender)));
  }

  private AttemptId startReduceOnPeer() {
    AttemptId reduce = peer.startReduce(job);
    for (AttemptEnded map : List.of(replicatedMap, ownMap)) {
      AttemptId attempt = map.getAttempt();
      peer.coordinator.send(
          CoordinatorMessage.newBuilder()
              .setLocationDelta(
                  Fixtures.createDelta(attempt.getTaskIndex(), attempt, peer.getSource())));
    }
    return reduce;
  }
}
