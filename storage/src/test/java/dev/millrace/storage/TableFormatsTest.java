package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableFormatsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Delta Lake, _delta_log/0.json, dt=1",
    "Hudi, .hoodie/hoodie.properties, 2027/01/07",
    "Iceberg, metadata/v1.metadata.json, data/dt=1"
  })
  void refusesAnyPathToATablesDataFiles(String format, String logFile, String partition)
      throws IOException {
    createFile("table/" + logFile);
    createFile("table/" + partition + "/a.parquet");
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("table/" + partition));
    for (String input :
        List.of(
            "table",
            "table/" + partition,
            "table/" + partition + "/a.parquet",
            "table/**/*.parquet",
            "link")) {
      assertThatThrownBy(() -> listFiles(input)).hasMessageContaining("is a table of " + format);
    }
  }

  @Test
  void readsFilesBesideATable() throws IOException {
    createFile("table/_delta_log/0.json");
    createFile("metadata/notes.json");
    createFile("data/a.parquet");
    assertThat(listFiles("data")).hasSize(1);
  }

  private List<InputFile> listFiles(String input) throws IOException {
    try (var storage = new RoutingStorage()) {
      return InputManifest.pinInputs(storage, List.of(StoragePath.of(directory).resolve(input)))
          .files();
    }
  }

  private void createFile(String name) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "x");
  }
}
