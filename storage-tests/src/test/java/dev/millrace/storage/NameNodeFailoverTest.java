package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two NameNodes that share an edit log on a JournalNode. */
@Timeout(180)
class NameNodeFailoverTest {
  private static final int WRITER_COUNT = 4;
  private static final int FILES_PER_WRITER = 30;
  private static final StoragePath ROOT = StoragePath.parse("hdfs://billing/data");

  @TempDir Path directory;

  @Test
  void everyPublishedFileSurvivesTheLossOfTheActiveNameNode() throws Exception {
    Map<String, String> settings = createSettings();
    HdfsProcesses.writeSiteFile(directory, settings);
    try (var hdfs = new HdfsProcesses(directory, List.of(), settings);
        FileSystem storage = new RoutingStorage(Map.of("HADOOP_CONF_DIR", directory.toString()))) {
      hdfs.startDaemons("journalnode");
      hdfs.startDaemons("namenode0");
      runCommand(List.of("cp", "-R", directory + "/namenode0", directory + "/namenode1"));
      hdfs.startDaemons("namenode1", "datanode0", "datanode1");
      activateNameNode("namenode0");
      HdfsProcesses.awaitWritable(storage, ROOT.getParent());
      storage.createDirectory(ROOT);
      var firstFiles = new CountDownLatch(FILES_PER_WRITER);
      List<FutureTask<Void>> writers = new ArrayList<>();
      for (int index = 0; index < WRITER_COUNT; index++) {
        int firstIndex = index * FILES_PER_WRITER;
        writers.add(
            new FutureTask<>(
                () -> {
                  publishFiles(storage, firstIndex, firstFiles);
                  return null;
                }));
        Thread.startVirtualThread(writers.getLast());
      }
      firstFiles.await();

      hdfs.killDaemon("namenode0");
      assertThat(writers).anyMatch(writer -> !writer.isDone());
      activateNameNode("namenode1");

      for (FutureTask<Void> writer : writers) {
        writer.get();
      }
      for (int index = 0; index < WRITER_COUNT * FILES_PER_WRITER; index++) {
        assertThat(storage.readFile(ROOT.resolve("file-" + index))).containsExactly(index);
      }
    }
  }

  private static void publishFiles(FileSystem storage, int firstIndex, CountDownLatch published)
      throws StorageException, InterruptedException {
    for (int index = firstIndex; index < firstIndex + FILES_PER_WRITER; ) {
      try {
        storage.publishFile(ROOT.resolve("file-" + index), new byte[] {(byte) index});
      } catch (PathExistsException _) {
        // An earlier call succeeded and lost its reply.
      } catch (StorageUnavailableException _) {
        Thread.sleep(100);
        continue;
      }
      published.countDown();
      index++;
    }
  }

  private static Map<String, String> createSettings() throws IOException {
    String journalAddress = "127.0.0.1:" + HdfsProcesses.findFreePort();
    return Map.of(
        "fs.defaultFS", "hdfs://billing",
        "dfs.nameservices", "billing",
        "dfs.ha.namenodes.billing", "namenode0,namenode1",
        "dfs.namenode.rpc-address.billing.namenode0", "127.0.0.1:" + HdfsProcesses.findFreePort(),
        "dfs.namenode.rpc-address.billing.namenode1", "127.0.0.1:" + HdfsProcesses.findFreePort(),
        "dfs.journalnode.rpc-address", journalAddress,
        "dfs.namenode.shared.edits.dir", "qjournal://" + journalAddress + "/billing",
        "dfs.ha.standby.checkpoints", "false",
        "dfs.client.failover.proxy.provider.billing",
            "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
  }

  private void activateNameNode(String name) throws Exception {
    List<String> command =
        HdfsProcesses.createJavaCommand(directory + ":../local-hdfs/target/lib/*", List.of());
    command.addAll(
        List.of(
            "org.apache.hadoop.hdfs.tools.DFSHAAdmin",
            "-transitionToActive",
            "--forceactive",
            name));
    runCommand(command);
  }

  private static void runCommand(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
