package dev.millrace.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileOutputTest {
  @TempDir Path directory;

  @Test
  void failedWriteOrSyncIsReportedAsTransient() throws IOException {
    Path file = Files.createFile(directory.resolve("part"));
    FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
    try (FileOutput output = new FileOutput(new FileStorage(), StoragePath.of(file), channel)) {
      output.write(1);
      channel.close();
      assertThatThrownBy(() -> output.write(2)).isInstanceOf(StorageUnavailableException.class);
      assertThatThrownBy(output::finish).isInstanceOf(StorageUnavailableException.class);
    }
  }

  @Test
  void fileInADirectoryThatWasRenamedAwayCannotFinish() throws IOException {
    Path staging = Files.createDirectory(directory.resolve("staging"));
    try (StorageOutput output =
        new FileStorage().createFile(StoragePath.of(staging.resolve("part")))) {
      Files.move(staging, directory.resolve("deleted"));
      assertThatThrownBy(output::finish).isInstanceOf(PathNotFoundException.class);
    }
  }

  @Test
  void fullOrFailingDiskIsTransient() {
    for (String reason :
        List.of(
            "No space left on device",
            "Disk quota exceeded",
            "Input/output error",
            "Stale file handle")) {
      assertThat(FileErrors.translateException(StoragePath.of(directory), new IOException(reason)))
          .isInstanceOf(StorageUnavailableException.class)
          .hasMessageContainingAll(reason, directory.toString());
    }
  }
}
