package dev.millrace.systemtests.cluster;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.support.FileTrees;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A real NameNode and four DataNodes, with three replicas of each block. */
public final class HdfsNodes implements AutoCloseable {
  private static final int DATANODE_COUNT = 4;
  private static final Path LIBRARY_DIRECTORY =
      Cli.DISTRIBUTION.resolve(
          Files.isDirectory(Cli.DISTRIBUTION.resolve("lib/hdfs"))
              ? "lib/hdfs" // In a release archive.
              : "../../../local-hdfs/target/lib");

  private final Path clusterDirectory;
  private final String nameNodeAddress;
  private final List<NodeProcess> daemons = new ArrayList<>();

  HdfsNodes(Path clusterDirectory) throws IOException {
    this.clusterDirectory = clusterDirectory;
    nameNodeAddress = "127.0.0.1:" + LoopbackPorts.allocatePort();
    addDaemon("namenode", "namenode");
    for (int i = 0; i < DATANODE_COUNT; i++) {
      addDaemon(
          "datanode-" + i,
          "datanode",
          "--port",
          LoopbackPorts.allocatePort(),
          "--ipc-port",
          LoopbackPorts.allocatePort());
    }
  }

  private void addDaemon(String id, Object... arguments) throws IOException {
    List<String> command =
        Cli.flattenArguments(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
            List.of("-cp", LIBRARY_DIRECTORY + "/*", "dev.millrace.localhdfs.HdfsDaemon"),
            List.of(arguments),
            List.of("--dir", clusterDirectory.resolve(id), "--namenode", nameNodeAddress));
    daemons.add(new NodeProcess(id, new ProcessBuilder(command), clusterDirectory));
  }

  void start() throws IOException {
    for (NodeProcess daemon : daemons) {
      daemon.start();
    }
    for (NodeProcess daemon : daemons) {
      Path marker = clusterDirectory.resolve(daemon.getId()).resolve("ready");
      Polling.waitUntil(
          daemon.getId() + " is ready; see " + daemon.getLogFile(),
          () -> {
            daemon.requireAlive();
            return Files.exists(marker);
          });
    }
  }

  String getUri() {
    return "hdfs://" + nameNodeAddress;
  }

  public NodeProcess getNameNode() {
    return daemons.getFirst();
  }

  /**
   * Kills a DataNode, erases its disk and returns it. It is always the same DataNode, so repeated
   * losses never remove a block's last replica.
   */
  public NodeProcess destroyDataNode() throws IOException {
    NodeProcess dataNode = daemons.getLast();
    synchronized (dataNode) {
      dataNode.kill();
      FileTrees.deleteContents(clusterDirectory.resolve(dataNode.getId()));
    }
    return dataNode;
  }

  @Override
  public void close() {
    daemons.forEach(NodeProcess::close);
  }
}
