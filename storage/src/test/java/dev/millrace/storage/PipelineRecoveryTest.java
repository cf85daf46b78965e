package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PipelineRecoveryTest {
  private static final int BLOCK_BYTES = 1 << 20;

  @Test
  void lostDataNodeFailsOnlyAFileWhoseBlockIsEnding(@TempDir Path directory) throws Exception {
    byte[] content = new byte[2 * BLOCK_BYTES];
    new Random(1).nextBytes(content);
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of());
        Storage storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1", "datanode2");
      StoragePath root = hdfs.getRoot();
      do {
        storage.deleteRecursively(root.resolve("probe"));
        HdfsProcesses.awaitWritable(storage, root);
        storage.publishFile(root.resolve("probe"), content);
      } while (!hasBlockFile(directory.resolve("datanode2")));
      try (StorageOutput streaming = storage.createFile(root.resolve("streaming"));
          StorageOutput lastBlock = storage.createFile(root.resolve("last-block"));
          StorageOutput firstBlock = storage.createFile(root.resolve("first-block"))) {
        streaming.write(content, 0, BLOCK_BYTES / 2);
        lastBlock.write(content, 0, BLOCK_BYTES - 1);
        firstBlock.write(content, 0, BLOCK_BYTES - 1);

        hdfs.killDaemon("datanode2");

        // A file with further blocks fails at the end of the next one, long before it is closed.
        for (ThrowingCallable action :
            List.<ThrowingCallable>of(lastBlock::finish, () -> firstBlock.write(content))) {
          assertThatThrownBy(action)
              .isInstanceOf(StorageUnavailableException.class)
              .hasMessageContaining("the block at offset 0 was being synced");
        }
        assertThatThrownBy(firstBlock::finish).isInstanceOf(StorageUnavailableException.class);
        streaming.write(content, BLOCK_BYTES / 2, content.length - BLOCK_BYTES / 2);
        streaming.finish();
      }
      assertThat(storage.readFile(root.resolve("streaming"))).isEqualTo(content);
    }
  }

  private static boolean hasBlockFile(Path dataNodeDirectory) throws IOException {
    try (var paths = Files.walk(dataNodeDirectory)) {
      return paths.anyMatch(path -> path.toString().contains("/blk_"));
    }
  }
}
