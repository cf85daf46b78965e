package dev.millrace.table.commit;

import static dev.millrace.table.commit.OutputPreparationTest.prepareOverwrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.HdfsProcesses;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.hdfs.HdfsUser;
import dev.millrace.storage.hdfs.TaskTokens;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.layout.StagingLayout;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HdfsOutputPreparationTest {
  private static HdfsProcesses hdfs;
  private static FileSystem storage;
  private static FileSystem userStorage;
  private StoragePath root;

  @BeforeAll
  @Timeout(180)
  static void startHdfs(@TempDir Path directory) throws Exception {
    hdfs = new HdfsProcesses(directory, List.of(), Map.of());
    storage = new RoutingStorage(Map.of());
    hdfs.startDaemons("namenode", "datanode0", "datanode1");
    HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
    userStorage = HdfsUser.ofTokens("ana", Map.of(), new TaskTokens()).connect(hdfs.getRoot());
  }

  @AfterAll
  static void stopHdfs() {
    userStorage.close();
    storage.close();
    hdfs.close();
  }

  @BeforeEach
  void createStickyRoot() throws IOException {
    root = hdfs.getRoot().resolve(UUID.randomUUID().toString());
    storage.createDirectory(root);
    storage.setMode(root, 01777);
  }

  @Test
  void copiesTheLazyPersistPolicyOnlyToDirectories() throws IOException {
    try (var client = new DFSClient(URI.create(hdfs.getRoot().toString()), new Configuration())) {
      for (String name : List.of("old", "new")) {
        storage.createDirectory(root.resolve(name));
        storage.publishFile(root.resolve(name + "/part-00000"), new byte[1]);
      }
      client.setStoragePolicy(root.resolve("old").path(), "LAZY_PERSIST");

      storage.copyReplication(root.resolve("old/part-00000"), root.resolve("new/part-00000"));
      storage.copyReplication(root.resolve("old"), root.resolve("new"));

      assertThat(client.getStoragePolicy(root.resolve("new").path()).getName())
          .isEqualTo("LAZY_PERSIST");
    }
  }

  @Test
  void refusesAnotherUsersOutputInAStickyParent() throws IOException {
    StoragePath output = root.resolve("bills");
    storage.createDirectory(output);
    storage.setMode(output, 0777);
    assertThatThrownBy(() -> prepareOverwrite(userStorage, output))
        .hasMessageContainingAll("Cannot overwrite " + output, "sticky bit");
    assertThat(storage.listDirectory(root)).hasSize(1);

    storage.setOwner(output, "ana", "users");
    prepareOverwrite(userStorage, output);
  }

  @Test
  void refusesAReadOnlyParentByTheOutputsPath() throws IOException {
    storage.setMode(root, 0755);
    assertThatThrownBy(() -> prepareOverwrite(userStorage, root.resolve("bills")))
        .hasMessageContainingAll("Cannot create " + root.resolve("bills"), "Permission denied")
        .hasMessageNotContaining(".millrace-");
  }

  @Test
  void aBackfillSeesAnotherUsersAnnouncement() throws IOException {
    StagingLayout first = prepareOverwrite(storage, root.resolve("hour=7"));
    assertThatThrownBy(() -> prepareOverwrite(userStorage, root.resolve("hour=07")))
        .hasMessageContaining("would repeat the partition " + first.outputDirectory());
    StoragePath second = prepareOverwrite(userStorage, root.resolve("hour=8")).getRoot();
    assertThat(Announcements.readEarlier(userStorage, second).entries())
        .extracting(Announcements.Announcement::layout)
        .containsExactly(first);

    OutputPreparation.deleteStagingRoot(userStorage, second);
    OutputPreparation.deleteStagingRoot(storage, first.getRoot());
    assertThat(storage.listDirectory(root)).isEmpty();
  }
}
