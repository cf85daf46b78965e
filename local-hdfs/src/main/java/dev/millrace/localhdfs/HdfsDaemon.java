package dev.millrace.localhdfs;

import static java.util.Map.entry;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.qjournal.server.JournalNode;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a NameNode, a DataNode or a JournalNode in the foreground. */
@Command(
    name = "hdfs-daemon",
    showDefaultValues = true,
    description =
        "Runs an HDFS daemon without authentication, for tests and benchmarks. Creates DIR/ready once it serves.")
public final class HdfsDaemon implements Callable<Integer> {
  /**
   * A DataNode that is silent for 3 s is avoided, and after 30 s its blocks are replicated again.
   */
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          entry("dfs.heartbeat.interval", "1s"),
          entry("dfs.namenode.heartbeat.recheck-interval", "10000"),
          entry("dfs.namenode.stale.datanode.interval", "3000"),
          entry("dfs.namenode.avoid.read.stale.datanode", "true"),
          entry("dfs.namenode.avoid.write.stale.datanode", "true"),
          entry("dfs.namenode.redundancy.considerLoad", "false"),
          entry("dfs.namenode.safemode.extension", "0"),
          entry("dfs.namenode.handler.count", "32"),
          entry("dfs.namenode.accesstime.precision", "0"),
          entry("dfs.namenode.datanode.registration.ip-hostname-check", "false"),
          entry("dfs.namenode.http-address", "127.0.0.1:0"),
          entry("dfs.datanode.http.address", "127.0.0.1:0"),
          entry("dfs.journalnode.http-address", "127.0.0.1:0"),
          entry("dfs.datanode.socket.write.timeout", "60000"),
          entry("dfs.datanode.synconclose", "true"),
          entry("hadoop.security.group.mapping", "org.apache.hadoop.security.NullGroupsMapping"),
          entry("ipc.server.listen.queue.size", "4096"),
          entry("ipc.server.read.threadpool.size", "2"),
          entry("ipc.client.connect.retry.interval", "200"),
          entry("ipc.client.connect.max.retries", "50"));

  enum Role {
    NAMENODE,
    DATANODE,
    JOURNALNODE
  }

  @Parameters(description = "namenode, datanode or journalnode")
  private Role role = Role.NAMENODE;

  @Option(names = "--dir", required = true, description = "The daemon's own directory.")
  private Path directory = Path.of("");

  @Option(names = "--namenode", paramLabel = "HOST:PORT", description = "The NameNode's address.")
  private String nameNodeAddress = "127.0.0.1:8020";

  @Option(names = "--bind-host", description = "The address to listen on.")
  private String bindHost = "127.0.0.1";

  @Option(names = "--advertised-host", description = "A DataNode's name in block locations.")
  private @Nullable String advertisedHost;

  @Option(names = "--port", description = "A DataNode's data port; 0 selects a free one.")
  private int dataPort;

  @Option(
      names = "--ipc-port",
      description = "A DataNode's or JournalNode's RPC port; 0 selects a free one.")
  private int ipcPort;

  @Option(names = "--replication", description = "The NameNode's default number of replicas.")
  private int replication = 3;

  @Option(names = "--block-size", description = "The NameNode's default block size.")
  private String blockSize = "128m";

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any other Hadoop setting.")
  private Map<String, String> overrides = new HashMap<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new HdfsDaemon())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    Files.deleteIfExists(directory.resolve("ready"));
    switch (role) {
      case NAMENODE -> runNameNode(createConfiguration());
      case DATANODE -> runDataNode(createConfiguration());
      case JOURNALNODE -> runJournalNode(createConfiguration());
    }
    return 1; // A daemon stops by itself only after a failure.
  }

  private void runNameNode(Configuration configuration) throws IOException {
    // The marker follows the format and precedes all data, so an interrupted format is repeated.
    Path marker = directory.resolve("formatted");
    if (!Files.exists(marker)) {
      DefaultMetricsSystem.setMiniClusterMode(true); // The format registers the same metrics.
      NameNode.format(new Configuration(configuration));
      syncNameNodeFiles();
      Files.createFile(marker);
      syncPath(directory);
    }
    NameNode nameNode = NameNode.createNameNode(new String[0], configuration);
    syncNameNodeFiles(); // A start may save a new image.
    markReady();
    nameNode.join();
  }

  /** The NameNode does not sync the image that it saves, and cannot start with an empty one. */
  private void syncNameNodeFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("name"))) {
      // Closing any descriptor of the lock file would release the NameNode's lock.
      for (Path path : paths.filter(entry -> !entry.endsWith("in_use.lock")).toList()) {
        syncPath(path);
      }
    }
    syncPath(directory);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private void runDataNode(Configuration configuration) throws IOException, InterruptedException {
    DataNode dataNode = DataNode.createDataNode(new String[0], configuration);
    while (!dataNode.isDatanodeFullyStarted() && dataNode.isDatanodeUp()) {
      Thread.sleep(20);
    }
    if (dataNode.isDatanodeUp()) {
      markReady();
    }
    while (dataNode.isDatanodeUp()) {
      Thread.sleep(1_000);
    }
  }

  private void runJournalNode(Configuration configuration)
      throws IOException, InterruptedException {
    JournalNode journalNode = new JournalNode();
    journalNode.setConf(configuration);
    journalNode.start();
    markReady();
    Thread.currentThread().join();
  }

  private void markReady() throws IOException {
    Files.writeString(directory.resolve("ready"), ProcessHandle.current().pid() + "\n");
  }

  private Configuration createConfiguration() {
    Configuration configuration = new HdfsConfiguration();
    SETTINGS.forEach(configuration::set);
    configuration.set("fs.defaultFS", "hdfs://" + nameNodeAddress);
    configuration.set("hadoop.tmp.dir", directory.toAbsolutePath().toString());
    configuration.set("dfs.namenode.name.dir", directory.resolve("name").toUri().toString());
    configuration.set(
        "dfs.datanode.data.dir", directory.resolve("data").toAbsolutePath().toString());
    configuration.set(
        "hadoop.http.temp.dir", directory.resolve("http").toAbsolutePath().toString());
    configuration.set(
        "hadoop.http.authentication.signature.secret.file",
        directory.resolve("http-secret").toString());
    configuration.set("dfs.namenode.rpc-bind-host", bindHost);
    configuration.set("dfs.datanode.address", bindHost + ":" + dataPort);
    configuration.set("dfs.datanode.ipc.address", bindHost + ":" + ipcPort);
    configuration.set("dfs.journalnode.rpc-address", bindHost + ":" + ipcPort);
    configuration.set(
        "dfs.journalnode.edits.dir", directory.resolve("edits").toAbsolutePath().toString());
    if (advertisedHost != null || !bindHost.equals("0.0.0.0")) {
      configuration.set(
          "dfs.datanode.hostname", Objects.requireNonNullElse(advertisedHost, bindHost));
    }
    configuration.setInt("dfs.replication", replication);
    configuration.set("dfs.blocksize", blockSize);
    configuration.set("dfs.block.local-path-access.user", System.getProperty("user.name"));
    overrides.forEach(configuration::set);
    return configuration;
  }
}
