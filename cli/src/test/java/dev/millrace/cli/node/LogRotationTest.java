package dev.millrace.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
  @Test
  void keepsAppendingWriterValid(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("node.log");
    try (OutputStream output =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (String text : List.of("oldest", "older", "new")) {
        output.write(text.getBytes(UTF_8));
        LogRotation.rotateIfLarger(file, 4);
      }
    }

    assertThat(file).hasContent("new");
    assertThat(directory.resolve("node.log.1")).hasContent("older");
  }
}
