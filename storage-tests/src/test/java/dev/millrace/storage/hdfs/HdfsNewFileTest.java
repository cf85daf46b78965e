package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.HdfsProcesses;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.routing.RoutingStorage;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HdfsNewFileTest {
  @Test
  void abandonedWritesReserveNoRoom(@TempDir Path directory) throws Exception {
    Configuration configuration =
        HadoopConfigurations.createClientConfiguration(new Configuration(false));
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of("dfs.replication", "1"));
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      try (var hadoop = new DFSClient(URI.create(hdfs.getRoot().toString()), configuration);
          var client = new HdfsClient(hadoop, configuration);
          var inputFiles = new HdfsInputFiles(storage, client)) {
        // The DataNode has room for 8 blocks, in whole mebibytes.
        long blockBytes = (hadoop.getDiskStatus().getRemaining() / 8) & -(1L << 20);
        for (int index = 0; index < 16; index++) {
          StoragePath path = hdfs.getRoot().resolve("attempt-" + index);
          var file =
              new HdfsNewFile(
                  client,
                  inputFiles,
                  new ConcurrentHashMap<>(),
                  path,
                  client.createFile(path.path(), (short) 1, blockBytes),
                  List::of);

          assertThat(file.addBlock(Set.of()).listTargets()).hasSize(1);

          Thread.currentThread().interrupt(); // A cancelled attempt closes its file in this state.
          file.close();
          assertThat(Thread.interrupted()).isTrue();
          if (index == 15) {
            assertThatThrownBy(() -> file.completeFile(1)).hasMessageContaining("is closed");
          }
          storage.deleteRecursively(path);
        }
      }
    }
  }
}
