package dev.millrace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The NameNode lists no replica on a DataNode that it has declared dead. */
@Timeout(180)
class DeadDataNodeTest {
  private static final String CONTENT = "intact content";

  @Test
  void corruptReplicaIsAnOutageWhileAnotherOneIsUnlisted(@TempDir Path directory) throws Exception {
    Map<String, String> settings =
        Map.of("dfs.replication", "2", "dfs.namenode.heartbeat.recheck-interval", "100");
    try (var hdfs = new HdfsProcesses(directory, List.of(), settings);
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath file = hdfs.getRoot().resolve("input");
      storage.publishFile(file, CONTENT.getBytes(UTF_8));
      InputFile pinned = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
      try (var client = new DFSClient(URI.create(file.toString()), new Configuration())) {
        waitForLocationCount(client, 2);
        hdfs.killDaemon("datanode1");
        String blockName = client.getLocatedBlocks("/input", 0).get(0).getBlock().getBlockName();
        try (Stream<Path> paths = Files.walk(directory.resolve("datanode0"))) {
          Files.write(
              paths.filter(path -> path.endsWith(blockName)).findFirst().orElseThrow(),
              new byte[CONTENT.length()]);
        }
        waitForLocationCount(client, 1);
      }

      assertThatThrownBy(() -> readInput(storage, pinned))
          .isInstanceOf(StorageUnavailableException.class)
          .hasMessageContaining("unreachable");
      assertThatThrownBy(() -> storage.readFile(file))
          .isInstanceOf(StorageUnavailableException.class);

      hdfs.startDaemons("datanode1");
      while (true) {
        try {
          assertThat(readInput(storage, pinned)).isEqualTo(CONTENT);
          return;
        } catch (StorageUnavailableException _) {
          Thread.sleep(100);
        }
      }
    }
  }

  private static void waitForLocationCount(DFSClient client, int count) throws Exception {
    while (client.getLocatedBlocks("/input", 0).get(0).getLocations().length != count) {
      Thread.sleep(50);
    }
  }

  private static String readInput(FileSystem storage, InputFile file) throws IOException {
    try (InputStream input =
        storage.openPinnedFile(file).openRanges(List.of(new FileRange(0, file.length())))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
