package dev.millrace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs Hadoop's Router over two name services that share a DataNode. They number their blocks
 * alike.
 */
@Timeout(180)
class RouterTest {
  private static final String PREFIX = "dfs.federation.router.";
  private static final String PACKAGE = "org.apache.hadoop.hdfs.";

  private static Path directory;
  private static HdfsProcesses first;
  private static HdfsProcesses second;
  private static Process router;
  private static String administrationAddress;
  private static StoragePath root;
  private static FileSystem storage;

  @BeforeAll
  @Timeout(180)
  static void startFederation(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    first =
        new HdfsProcesses(Files.createDirectory(directory.resolve("first")), List.of(), Map.of());
    second =
        new HdfsProcesses(Files.createDirectory(directory.resolve("second")), List.of(), Map.of());
    root = StoragePath.parse("hdfs://127.0.0.1:" + HdfsProcesses.findFreePort());
    Map<String, String> settings = new HashMap<>();
    settings.put("dfs.replication", "1");
    settings.put("dfs.nameservices", "first,second");
    settings.put("dfs.namenode.rpc-address.first", first.getRoot().authority());
    settings.put("dfs.namenode.rpc-address.second", second.getRoot().authority());
    startNameNode(first, "first", settings);
    startNameNode(second, "second", settings);
    first.startDaemons("datanode0");
    startRouter(settings);
    storage = new RoutingStorage(Map.of("HADOOP_CONF_DIR", directory.toString()));
    for (HdfsProcesses hdfs : List.of(first, second)) {
      String name = hdfs == first ? "first" : "second";
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      for (String path : List.of("/" + name, "/shard/day")) {
        storage.createDirectories(hdfs.getRoot().resolve(path));
        storage.publishFile(hdfs.getRoot().resolve(path).resolve(name), name.getBytes(UTF_8));
      }
      runAdministration("-add", "/" + name, name, "/" + name);
    }
    runAdministration("-add", "/spread", "first,second", "/shard", "-order", "RANDOM");
    while (storage.readFederation(root).destinationsByMountPoint().size() < 3
        || !storage.exists(root.resolve("spread/day/second"))) {
      Thread.sleep(50);
    }
  }

  private static void startNameNode(HdfsProcesses hdfs, String name, Map<String, String> settings)
      throws Exception {
    Path nameNode = directory.resolve(name).resolve("namenode");
    String nameDirectory = "-Ddfs.namenode.name.dir=" + nameNode.resolve("name").toUri();
    Process format =
        startHadoop(
            false, "server.namenode.NameNode", nameDirectory, "-format", "-clusterId", "shared");
    assertThat(format.waitFor()).isZero();
    Files.createFile(nameNode.resolve("formatted"));
    hdfs.addSettings(settings);
    hdfs.addSettings(Map.of("dfs.nameservice.id", name));
    hdfs.startDaemons("namenode");
  }

  private static void startRouter(Map<String, String> settings) throws IOException {
    String federation = PACKAGE + "server.federation.";
    settings.put("hadoop.tmp.dir", directory.toString());
    settings.put(PREFIX + "rpc-address", root.authority());
    administrationAddress = "127.0.0.1:" + HdfsProcesses.findFreePort();
    settings.put(PREFIX + "admin-address", administrationAddress);
    settings.put(PREFIX + "http.enable", "false");
    settings.put(PREFIX + "safemode.enable", "false");
    settings.put(PREFIX + "default.nameserviceId", "first");
    settings.put(PREFIX + "monitor.namenode", "first,second");
    settings.put(PREFIX + "monitor.localnamenode.enable", "false");
    settings.put(PREFIX + "heartbeat.interval", "1000");
    settings.put(PREFIX + "namenode.heartbeat.jmx.interval", "-1");
    settings.put(PREFIX + "cache.ttl", "100ms");
    settings.put(
        PREFIX + "file.resolver.client.class",
        federation + "resolver.MultipleDestinationMountTableResolver");
    settings.put(
        PREFIX + "store.driver.class", federation + "store.driver.impl.StateStoreFileImpl");
    settings.put(PREFIX + "store.driver.file.directory", directory.resolve("state").toString());
    HdfsProcesses.writeSiteFile(directory, settings);
    Files.copy(directory.resolve("core-site.xml"), directory.resolve("hdfs-site.xml"));
    Files.copy(directory.resolve("core-site.xml"), directory.resolve("hdfs-rbf-site.xml"));
    router = startHadoop(true, "server.federation.router.DFSRouter");
  }

  /** The Router refuses requests until it has loaded its state. */
  private static void runAdministration(String... arguments) throws Exception {
    do {
      assertThat(router.isAlive())
          .as(Files.readString(directory.resolve("DFSRouter.log")))
          .isTrue();
      startHadoop(true, "tools.federation.RouterAdmin", arguments).waitFor();
    } while (!Files.readString(directory.resolve("RouterAdmin.log")).contains("Successfully"));
  }

  private static Process startHadoop(boolean hasSiteFiles, String className, String... arguments)
      throws IOException {
    List<String> command =
        HdfsProcesses.createJavaCommand(
            (hasSiteFiles ? directory + ":" : "")
                + "target/router-lib/*:../local-hdfs/target/lib/*",
            List.of(PACKAGE + className));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(className.replaceAll(".*\\.", "") + ".log").toFile())
        .start();
  }

  @AfterAll
  static void stopFederation() {
    first.close();
    second.close();
    router.destroyForcibly().onExit().join();
    storage.close();
  }

  @ParameterizedTest
  @CsvSource({
    "first, first",
    "second, second",
    "'{first,second}', first second",
    "spread/day, first second",
    "spread/*/sec*, second"
  })
  void readsTheFilesOfEachNameService(String input, String expected) throws IOException {
    assertThat(String.join(" ", readInput(storage, input))).isEqualTo(expected);
  }

  @Test
  void refusesAnInputWithoutTheAdministrationAddress() {
    try (var unconfigured = new RoutingStorage(Map.of())) {
      assertThatThrownBy(() -> readInput(unconfigured, "first"))
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContaining("Set dfs.federation.router.admin-address");
    }
  }

  @Test
  void needsTheAddressOfEachNameServiceOnlyForAMountPointWithSeveral(@TempDir Path site)
      throws IOException {
    Map<String, String> settings = new HashMap<>();
    settings.put(PREFIX + "admin-address", administrationAddress);
    settings.put("dfs.namenode.rpc-address.first", first.getRoot().authority());
    HdfsProcesses.writeSiteFile(site, settings);
    try (var client = new RoutingStorage(Map.of("HADOOP_CONF_DIR", site.toString()))) {
      assertThat(readInput(client, "second")).containsExactly("second");
      assertThatThrownBy(() -> readInput(client, "spread/day"))
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContaining("Set dfs.namenode.rpc-address.second, or");
    }

    settings.put("dfs.nameservices", "second");
    settings.put("dfs.ha.namenodes.second", "only");
    settings.put("dfs.namenode.rpc-address.second.only", second.getRoot().authority());
    settings.put(
        "dfs.client.failover.proxy.provider.second",
        PACKAGE + "server.namenode.ha.ConfiguredFailoverProxyProvider");
    HdfsProcesses.writeSiteFile(site, settings);
    try (var client = new RoutingStorage(Map.of("HADOOP_CONF_DIR", site.toString()))) {
      assertThat(readInput(client, "spread/day")).containsExactly("first", "second");
    }
  }

  @Test
  void waitsWhileANameServiceOfTheMountPointIsDisabled() throws Exception {
    setSecondEnabled(false);
    try {
      assertThat(storage.listDirectory(root.resolve("spread/day"))).hasSize(1);
      for (String input : List.of("spread", "spread/day/*", "second", "{first,second}")) {
        assertThatThrownBy(() -> readInput(storage, input))
            .isInstanceOf(StorageUnavailableException.class)
            .hasMessageContaining("disabled");
      }
      assertThat(readInput(storage, "first")).containsExactly("first");
    } finally {
      setSecondEnabled(true);
    }
    assertThat(readInput(storage, "spread/day")).containsExactly("first", "second");
  }

  @Test
  void findsAFileThatMovesWithinOneNameService() throws IOException {
    StoragePath source = createMovingFile("once");
    var hasMoved = new AtomicBoolean();
    FileSystem mover =
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("listLocated") && !hasMoved.getAndSet(true)) {
                    Object entries = method.invoke(storage, arguments);
                    storage.moveFile(source, source.withPath("/shard/once/moving"));
                    return entries;
                  }
                  return method.invoke(storage, arguments);
                });

    assertThat(readInput(mover, "spread/once")).containsExactlyInAnyOrder("moving", "resting");
  }

  @Test
  void findsAFileThatEscapesManySuccessiveListings() throws IOException {
    var moveCount = new AtomicInteger();
    StoragePath inner = createMovingFile("always");
    StoragePath outer = inner.withPath("/shard/always/moving");
    FileSystem mover =
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, arguments) -> {
                  synchronized (RouterTest.class) {
                    if (method.getName().startsWith("list")) {
                      boolean isInner = ((StoragePath) arguments[0]).getName().equals("inner");
                      if (storage.exists(isInner ? inner : outer)
                          && moveCount.incrementAndGet() <= 20) {
                        storage.moveFile(isInner ? inner : outer, isInner ? outer : inner);
                      }
                    }
                    return method.invoke(storage, arguments);
                  }
                });

    assertThat(readInput(mover, "spread/always")).containsExactlyInAnyOrder("moving", "resting");
  }

  private static StoragePath createMovingFile(String name) throws IOException {
    StoragePath inner = second.getRoot().resolve("shard/" + name + "/inner");
    storage.createDirectories(inner);
    storage.createDirectories(first.getRoot().resolve(inner.path()));
    storage.publishFile(inner.resolve("moving"), "moving".getBytes(UTF_8));
    storage.publishFile(inner.resolve("resting"), "resting".getBytes(UTF_8));
    return inner.resolve("moving");
  }

  private static void setSecondEnabled(boolean isEnabled) throws Exception {
    runAdministration("-nameservice", isEnabled ? "enable" : "disable", "second");
    while (storage.readFederation(root).disabledNameServices().isEmpty() != isEnabled) {
      Thread.sleep(50);
    }
  }

  private static List<String> readInput(FileSystem client, String input) throws IOException {
    List<String> contents = new ArrayList<>();
    for (InputFile file : InputLister.pinInputs(client, List.of(root.resolve(input))).files()) {
      try (InputStream stream =
          client.openPinnedFile(file).openRanges(List.of(new FileRange(0, file.length())))) {
        contents.add(new String(stream.readAllBytes(), UTF_8));
      }
    }
    return contents;
  }
}
