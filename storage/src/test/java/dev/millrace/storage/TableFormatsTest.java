package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.file.FileStorage;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableFormatsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Delta Lake, _delta_log/0.json, dt=1",
    "Hudi, .hoodie/hoodie.properties, 2027/01/07",
    "Iceberg, metadata/v1.metadata.json, data/dt=1",
    "Spark Structured Streaming, _spark_metadata/0, dt=1",
    "Hive ACID, dt=1/base_0000002/_metadata_acid, dt=1/delta_0000001_0000001_0000",
    "Paimon, schema/schema-0, dt=1/bucket-0"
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

  @ParameterizedTest
  @ValueSource(strings = {"sink", "sink/dt=1", "sink/dt=*/*.json"})
  void refusesAStreamingSinkOfTextFiles(String input) throws IOException {
    createFile("sink/_spark_metadata/0");
    createFile("sink/dt=1/a.json");

    assertThatThrownBy(() -> listFiles(input)).hasMessageContaining("_spark_metadata");
    assertThat(
            OutputPathChecker.findNestingConflict(
                new FileStorage(), StoragePath.of(directory.resolve("sink/dt=2"))))
        .isPresent();
  }

  @Test
  void readsTheFilesOfOneDatabricksTransactionOnly() throws IOException {
    createFile("table/part-00000-tid-11-a-c000.csv");
    createFile("table/part-00001-tid-11-b-c000.csv");
    assertThat(listFiles("table")).hasSize(2);

    createFile("table/part-00000-tid-12-c-c000.csv");
    assertThatThrownBy(() -> listFiles("table")).hasMessageContaining("Databricks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "table/*", "table/**/*.csv"})
  void readsAPartitionWhoseColumnStartsWithAnUnderscore(String input) throws IOException {
    createFile("table/_year=2027/a.csv");
    createFile("table/_temporary/b.csv");
    createFile("table/_file=c.csv");

    assertThat(listFiles(input)).extracting(file -> file.path().getName()).containsExactly("a.csv");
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
