package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.file.FileStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputReplacementTest {
  private final Storage storage = new FileStorage();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"notes.txt", "day=1/notes.txt", "_delta_log/0.json", ".git/config"})
  void replacesOnlyPartFiles(String otherFile) throws IOException {
    createFiles("day=1/part-00000", "day=1/.part-00000.crc", "_SUCCESS");
    OutputReplacement.checkReplaceable(storage, getOutput(), List.of());
    createFiles(otherFile);
    assertThatThrownBy(() -> OutputReplacement.checkReplaceable(storage, getOutput(), List.of()))
        .hasMessageContaining("is not a part file");
    OutputReplacement replacement = createReplacement();
    assertThatThrownBy(() -> replacement.moveOldOutputAway(Set.of(), true))
        .hasMessageContaining("is not a part file");
    assertThat(directory.resolve("output").resolve(otherFile)).exists();
  }

  @Test
  void refusesAnOutputThatHoldsTheInputUnderAnotherPath() throws IOException {
    createFiles("part-00000");
    Path link =
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("output/part-00000"));
    List<InputFile> inputs =
        InputManifest.pinInputs(storage, List.of(StoragePath.of(link))).files();
    assertThatThrownBy(() -> OutputReplacement.checkReplaceable(storage, getOutput(), inputs))
        .hasMessageContaining("holds the job's input");
  }

  @Test
  void dropsPartitionsOnlyIfAllowed() throws IOException {
    createFiles("day=1/part-00000", "day=2/part-00000");
    OutputReplacement replacement = createReplacement();
    assertThatThrownBy(() -> replacement.moveOldOutputAway(Set.of("day=2", "day=3"), false))
        .hasMessageContaining("would drop 1 partition(s), such as day=1");
    replacement.moveOldOutputAway(Set.of("day=2", "day=3"), true);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  private OutputReplacement createReplacement() throws IOException {
    var replacement =
        new OutputReplacement(
            storage, getOutput(), StoragePath.of(Files.createDirectory(directory.resolve("work"))));
    replacement.createDirectories();
    return replacement;
  }

  private StoragePath getOutput() {
    return StoragePath.of(directory.resolve("output"));
  }

  private void createFiles(String... paths) throws IOException {
    for (String path : paths) {
      Path file = directory.resolve("output").resolve(path);
      Files.createDirectories(file.getParent());
      Files.writeString(file, path);
    }
  }
}
