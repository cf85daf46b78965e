package dev.millrace.storage.hdfs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.datatransfer.DataTransferProtocol;
import org.junit.jupiter.api.Test;

/** {@code DataNodeFaultTest} runs the private calls against real daemons. */
class HdfsClientTest {
  @Test
  void onlyItAndItsStreamFactoryUseHadoopsPrivateClient() throws Exception {
    List<String> users = new ArrayList<>();
    try (var paths = Files.walk(Path.of("target/classes"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains("org/apache/hadoop/hdfs/DFSClient")) {
          users.add(file.getFileName().toString().replaceFirst("[$.].*", ""));
        }
      }
    }
    assertThat(users).containsOnly("HdfsClient", "ReplicaCheckingStreams");
  }

  @Test
  void hadoopUsesTheProtocolVersionThatDataNodeChannelImplements() {
    assertThat(DataTransferProtocol.DATA_TRANSFER_VERSION)
        .as("compare DataNodeChannel with this version's BlockReceiver, above all its syncs")
        .isEqualTo(28);
  }
}
