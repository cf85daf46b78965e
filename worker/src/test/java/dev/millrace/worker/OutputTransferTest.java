package dev.millrace.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.CopyOutput;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.WorkerMessage;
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

/** One worker copies another's map output. */
@Timeout(120)
final class OutputTransferTest {
  private TestWorker source;
  private TestWorker mirror;
  private DefineJob job;
  private AttemptEnded copiedMap;
  private AttemptEnded ownMap;

  @BeforeEach
  void runOneMapOnEachWorker(@TempDir Path sourceDirectory, @TempDir Path mirrorDirectory)
      throws Exception {
    source = new TestWorker(sourceDirectory);
    mirror = new TestWorker(mirrorDirectory);
    job = source.defineJob(source.createJavaJob(2));
    mirror.coordinator.artifacts.putAll(source.coordinator.artifacts);
    mirror.defineJob(job.toBuilder());
    copiedMap = source.runMap(job, 0, "a\nb\n").toBuilder().setIsCopy(true).build();
    ownMap = mirror.runMap(job, 1, "b\n");
  }

  @AfterEach
  void stopWorkers() {
    source.close();
    mirror.close();
  }

  @Test
  void copyIsServedAfterTheOriginalIsDeletedAndTheMirrorRestarts() throws Exception {
    assertThat(copyOutput(copiedMap)).isTrue();
    source.removeJob(job);

    assertThat(mirror.restartWorker().getFinishedList()).containsExactly(ownMap, copiedMap);
    assertThat(TestWorker.readOutput(job, mirror.coordinator.takeEnd(startReduceOnMirror())))
        .isEqualTo("a\t1\nb\t2\n");
  }

  @Test
  void outputCanBeCopiedAgainDirectlyAfterItsCopyWasCancelled() throws Exception {
    assertThat(copyOutput(copiedMap)).isTrue();
    mirror.cancelAttempt(copiedMap.getAttempt());
    assertThat(copyOutput(copiedMap)).isTrue();

    assertThat(TestWorker.readOutput(job, mirror.coordinator.takeEnd(startReduceOnMirror())))
        .isEqualTo("a\t1\nb\t2\n");
  }

  @Test
  void copyOfACorruptOutputIsReportedAsLostWhenItIsFetched() throws Exception {
    Path file = source.getPaths(job).getMapOutputFile(copiedMap.getAttempt());
    byte[] content = Files.readAllBytes(file);
    content[content.length - 1] ^= 1;
    Files.write(file, content);
    assertThat(copyOutput(copiedMap)).isTrue();
    startReduceOnMirror();

    WorkerMessage report = mirror.coordinator.takeMessage(WorkerMessage::hasOutputLost);
    assertThat(report.getOutputLost().getAttempt()).isEqualTo(copiedMap.getAttempt());
  }

  @Test
  void copyOfAMissingOutputFails() throws Exception {
    Files.delete(source.getPaths(job).getMapOutputFile(copiedMap.getAttempt()));

    assertThat(copyOutput(copiedMap)).isFalse();
    assertThat(mirror.restartWorker().getFinishedList()).containsExactly(ownMap);
  }

  @Test
  void removingTheJobAbortsAStalledCopyAndDeletesItsFile() throws Exception {
    try (ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      sendCopyCommand(copiedMap, Fixtures.createSource("silent", silentPeer.getLocalPort()));
      try (Socket _ = silentPeer.accept()) {
        mirror.removeJob(job);

        await()
            .atMost(Duration.ofSeconds(20))
            .untilAsserted(() -> assertThat(mirror.getPaths(job).directory()).doesNotExist());
      }
    }
  }

  private boolean copyOutput(AttemptEnded map) throws Exception {
    sendCopyCommand(map, source.getSource());
    return mirror
        .coordinator
        .takeMessage(WorkerMessage::hasCopyEnded)
        .getCopyEnded()
        .getSucceeded();
  }

  private void sendCopyCommand(AttemptEnded map, ShuffleSource peer) {
    mirror.coordinator.send(
        CoordinatorMessage.newBuilder()
            .setCopyOutput(CopyOutput.newBuilder().setInventoryEntry(map).setSource(peer)));
  }

  private AttemptId startReduceOnMirror() {
    AttemptId reduce = mirror.startReduce(job);
    for (AttemptEnded map : List.of(copiedMap, ownMap)) {
      AttemptId attempt = map.getAttempt();
      mirror.coordinator.send(
          CoordinatorMessage.newBuilder()
              .setLocationDelta(
                  Fixtures.createDelta(attempt.getTaskIndex(), attempt, mirror.getSource())));
    }
    return reduce;
  }
}
