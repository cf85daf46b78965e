package dev.millrace.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.StoragePath;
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
}
