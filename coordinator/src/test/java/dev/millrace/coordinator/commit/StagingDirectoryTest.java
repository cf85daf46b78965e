package dev.millrace.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagingDirectoryTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"swap", "sealed"})
  void keepsAReplacedOutputUntilTheNewOneIsPublished(String swapName) throws IOException {
    Path root = directory.resolve("staging");
    Path round = root.resolve("round-0/nonce");
    Path newOutput = Files.createDirectories(round.resolve("output"));
    Path oldOutput = Files.createDirectories(round.resolve(swapName).resolve("old"));

    try (var storage = new RoutingStorage()) {
      assertThatThrownBy(() -> StagingDirectory.deleteRoot(storage, StoragePath.of(root)))
          .hasMessageContaining(oldOutput.toString());
      assertThat(oldOutput).exists();

      Files.move(newOutput, directory.resolve("published"));
      StagingDirectory.deleteRoot(storage, StoragePath.of(root));
      assertThat(root).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tellsADeletedRoundFromAPublishedOne(boolean isPublished) throws IOException {
    var storage = new FileStorage();
    JobPlan plan =
        JobPlanner.setStagingPaths(
                JobPlan.newBuilder().setOutputUri(directory.resolve("output").toString()),
                JobKey.getDefaultInstance())
            .build();
    var staging = new StagingDirectory(storage, plan);
    String identity = staging.create(1);
    var publisher = new OutputPublisher(storage, plan, 0, identity);
    if (isPublished) {
      publisher.publishOutput("", 0, 0);
    }
    storage.deleteRecursively(
        isPublished ? StoragePath.parse(plan.getOutputUri()) : staging.getRound(0).getOutput());

    assertThat(staging.verifyState(identity))
        .isEqualTo(isPublished ? new StorageResult.CommitStarted(0) : new StorageResult.Done());
    assertThat(publisher.publishOutput("", 0, 0))
        .isEqualTo(
            isPublished ? new StorageResult.PublishedAndRemoved() : new StorageResult.Tombstoned());
  }
}
