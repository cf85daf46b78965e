package dev.millrace.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.LocationHint;
import dev.millrace.protocol.message.ShuffleSource;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class RelayTest {
  @TempDir Path directory;

  @Test
  void artifactsAndLocationsComeFromThePeerOrElseFromTheLeader() throws Exception {
    try (TestWorker peer = new TestWorker(directory.resolve("peer"));
        TestWorker worker = new TestWorker(directory.resolve("worker"))) {
      byte[] sideFile = new byte[1_200_000];
      new Random(8).nextBytes(sideFile);
      DefineJob.Builder definition = peer.createJavaJob(2);
      peer.addArtifact(definition, "side.bin", sideFile);
      worker.coordinator.artifacts.putAll(peer.coordinator.artifacts);
      DefineJob job = peer.defineJob(definition);
      AttemptId first = peer.runMap(job, 0, "a").getAttempt();
      peer.coordinator.send(
          CoordinatorMessage.newBuilder()
              .setLocationDelta(Fixtures.createDelta(0, first, peer.getSource())));
      AttemptId second = peer.runMap(job, 1, "a").getAttempt();

      worker.defineJob(definition.setArtifactPeer(peer.getSource()));
      AttemptId reduce = worker.startReduce(job);
      // The hint is repeated, because on a loaded machine the peer can miss the timeout.
      await()
          .forever()
          .until(
              () -> {
                sendHint(worker, job, peer.getSource(), 1);
                return worker.coordinator.hasMessage(FakeCoordinator::reportsOneFetchedMap);
              });
      assertThat(worker.getPaths(job).getArtifactDirectory().resolve("side.bin"))
          .hasBinaryContent(sideFile);
      assertThat(
              worker.coordinator.hasMessage(
                  message -> message.getArtifactRequest().getOffset() > 0))
          .isFalse();

      sendHint(worker, job, peer.getSource(), 2); // The peer never receives the second entry.
      worker.coordinator.takeMessage(
          message -> message.getLocationRequest().getFirstEntryIndex() == 1);
      worker.coordinator.send(
          CoordinatorMessage.newBuilder()
              .setLocationDelta(Fixtures.createDelta(1, second, peer.getSource())));
      assertThat(TestWorker.readOutput(job, worker.coordinator.takeEnd(reduce)))
          .isEqualTo("a\t2\n");

      DefineJob.Builder unknownToPeer = worker.createJavaJob(1).setArtifactPeer(peer.getSource());
      worker.addArtifact(unknownToPeer, "other.bin", new byte[300_000]);
      assertThat(worker.runMap(worker.defineJob(unknownToPeer), 0, "a").hasResult()).isTrue();
    }
  }

  private static void sendHint(TestWorker worker, DefineJob job, ShuffleSource peer, int length) {
    worker.coordinator.send(
        CoordinatorMessage.newBuilder()
            .setLocationHint(
                LocationHint.newBuilder()
                    .setJob(job.getJob())
                    .setPeer(peer)
                    .setSourceCount(length)
                    .setEntryCount(length)));
  }
}
