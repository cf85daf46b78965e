package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.file.FileStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackfillTableFileTest {
  @Test
  void refusesANumberBesideItsZeroPaddedPartition(@TempDir Path table) throws IOException {
    Files.writeString(Files.createDirectory(table.resolve("hour=07")).resolve("part-00000"), "5\n");
    var settings = Map.of(Backfill.SETTING, "hour=7/", Backfill.PARTITION_COLUMNS_SETTING, "hour");

    assertThatThrownBy(
            () ->
                Backfill.checkNoDuplicate(
                    new FileStorage(), StoragePath.of(table.resolve("hour=7")), settings))
        .hasMessageContaining("hour=07");
  }

  @Test
  void prefersAPartToAnotherFileOfItsPartition(@TempDir Path table) throws IOException {
    Path partition = Files.createDirectory(table.resolve("day=1"));
    Path part = Files.writeString(partition.resolve("part-00000"), "a\t1\n");
    Files.writeString(partition.resolve("schema.json"), "{}");

    assertThat(Backfill.findTableFile(new FileStorage(), StoragePath.of(table.resolve("day=2"))))
        .map(FileStatus::path)
        .hasValue(StoragePath.of(part));
  }

  @Test
  void skipsAPartitionThatHasOnlyAManifest(@TempDir Path table) throws IOException {
    Path part = Files.createDirectory(table.resolve("dt=1")).resolve("part-00000.parquet");
    Files.writeString(part, "rows");
    Files.writeString(Files.createDirectory(table.resolve("dt=2")).resolve("manifest.json"), "{}");

    assertThat(Backfill.findTableFile(new FileStorage(), StoragePath.of(table.resolve("dt=3"))))
        .map(FileStatus::path)
        .contains(StoragePath.of(part));
  }
}
