package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.routing.RoutingStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class InlineFileTest {
  @TempDir private Path directory;

  @Test
  void publishesOnceWithoutAnyDataNode() throws Exception {
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of());
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode");
      // Compressed, they take 1, 1, 2, 32, 33 and 188 attributes.
      List<Integer> lengths = List.of(0, 1, 16_000, 500_000, 512_000, 3_000_000);
      for (int length : lengths) {
        assertPublishesOnce(storage, hdfs.getRoot(), length);
      }
      assertThat(storage.listDirectory(hdfs.getRoot())).hasSameSizeAs(lengths);

      StoragePath orphan = hdfs.getRoot().resolve("absent").resolve("file");
      assertThatThrownBy(() -> storage.publishInlineFile(orphan, new byte[1]))
          .isInstanceOf(PathNotFoundException.class);
      assertThatThrownBy(() -> storage.readInlineFile(orphan))
          .isInstanceOf(PathNotFoundException.class);

      StoragePath copyWithoutAttributes = hdfs.getRoot().resolve("copy");
      storage.createDirectory(copyWithoutAttributes);
      assertThat(storage.readInlineFile(copyWithoutAttributes)).isEmpty();
    }
  }

  @Test
  void usesBlocksAboveTheLimitsOfTheNameNode() throws Exception {
    var settings = Map.of("dfs.namenode.fs-limits.max-xattrs-per-inode", "2");
    try (var hdfs = new HdfsProcesses(directory, List.of(), settings);
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());

      assertThat(assertPublishesOnce(storage, hdfs.getRoot(), 40_000).isDirectory()).isFalse();
      FileStatus small = assertPublishesOnce(storage, hdfs.getRoot(), 100);
      assertThat(small.isDirectory()).isTrue();
      assertThatThrownBy(() -> storage.publishFile(small.path(), new byte[1]))
          .isInstanceOf(PathExistsException.class);
    }
  }

  private static FileStatus assertPublishesOnce(FileSystem storage, StoragePath parent, int length)
      throws StorageException {
    StoragePath file = parent.resolve("file-" + length);
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    storage.publishInlineFile(file, content);
    assertThatThrownBy(() -> storage.publishInlineFile(file, new byte[7]))
        .isInstanceOf(PathExistsException.class);
    assertThat(storage.readInlineFile(file)).isEqualTo(content);
    return storage.findStatus(file).orElseThrow();
  }
}
