package dev.millrace.cli.sequential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequentialStagingTest {
  @ParameterizedTest
  @ValueSource(strings = {"swap", "sealed"})
  void theWatchdogRestoresTheOutputOfARunThatDiedInTheSwap(String holder, @TempDir Path directory)
      throws IOException {
    String id = UUID.randomUUID().toString();
    Path staging = directory.resolve(".millrace-" + id);
    Files.writeString(
        Files.createDirectories(staging.resolve(holder + "/old")).resolve("part-00000"), "old");
    Files.writeString(
        Files.createDirectories(staging.resolve("output")).resolve("part-00000"), "new");

    SequentialStaging.main(new String[] {directory.resolve("out").toString(), id, "ALL"});

    assertThat(directory.resolve("out/part-00000")).hasContent("old");
    assertThat(staging).doesNotExist();
  }
}
