package dev.millrace.cli.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cli.support.JsonOption;
import dev.millrace.protocol.security.ClusterCertificate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeysCommandTest {
  @Test
  void refusesACertificateWithoutItsKeyStore(@TempDir Path directory) throws IOException {
    ClusterCertificate.generateIfAbsent(directory, List.of());
    Files.delete(directory.resolve("coordinator.p12"));

    assertThatThrownBy(() -> new KeysCommand().generateKeys(directory, null, new JsonOption()))
        .hasMessageContaining("coordinator.p12 is missing");
  }
}
