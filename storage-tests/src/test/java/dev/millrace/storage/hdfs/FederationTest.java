package dev.millrace.storage.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.FileRange;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.HdfsProcesses;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.LocatedStatus;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.replica.NewFile;
import dev.millrace.storage.replica.ReplicaChannel;
import dev.millrace.storage.replica.ReplicaTarget;
import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.QuotaUsage;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DSQuotaExceededException;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imitates a Router, behind which block IDs and inode numbers are unique only in a name service.
 */
@Timeout(180)
class FederationTest {
  private static final FileRange RANGE = new FileRange(0, 5);
  private static final Configuration CONFIGURATION =
      HadoopConfigurations.createClientConfiguration(new Configuration(false));

  private static HdfsProcesses hdfs;
  private static FileSystem storage;

  @BeforeAll
  @Timeout(180)
  static void startHdfs(@TempDir Path directory) throws Exception {
    hdfs = new HdfsProcesses(directory, List.of(), Map.of("dfs.replication", "1"));
    storage = new RoutingStorage(Map.of());
    hdfs.startDaemons("namenode", "datanode0");
    HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
    storage.publishFile(hdfs.getRoot().resolve("other"), "other".getBytes(UTF_8));
  }

  @AfterAll
  static void stopHdfs() {
    storage.close();
    hdfs.close();
  }

  @Test
  void opensNoCachedBlockFileOfAnotherBlockPool() throws IOException {
    try (var hadoop = new DFSClient(URI.create(hdfs.getRoot().toString()), CONFIGURATION);
        var client = new HdfsClient(hadoop, CONFIGURATION)) {
      var blocks = new LocalBlocks(client);
      LocatedBlock block = client.locateFirstBlocks("/other").get(0);
      try (InputStream input =
          blocks.tryOpenRange(block, block.getLocations()[0], RANGE, true).orElseThrow()) {
        assertThat(input).hasContent("other");
      }
      var foreignBlock =
          new LocatedBlock(
              new ExtendedBlock("BP-foreign", block.getBlock().getLocalBlock()),
              block.getLocations());

      assertThat(blocks.tryOpenRange(foreignBlock, block.getLocations()[0], RANGE, true)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAReplicaOnlyFromItsOwnBlock(boolean isBehindRouter) throws IOException {
    StoragePath path = hdfs.getRoot().resolve("new-" + isBehindRouter);
    try (var hadoop =
            new DFSClient(URI.create(hdfs.getRoot().toString()), CONFIGURATION) {
              @Override
              public LocatedBlocks getLocatedBlocks(String source, long offset, long length)
                  throws IOException {
                boolean isMisrouted = isBehindRouter && source.startsWith("/.reserved/");
                return super.getLocatedBlocks(isMisrouted ? "/other" : source, offset, length);
              }
            };
        var client = new HdfsClient(hadoop, CONFIGURATION);
        var inputFiles = new HdfsInputFiles(storage, client);
        NewFile file =
            new HdfsNewFile(
                client,
                inputFiles,
                new ConcurrentHashMap<>(),
                path,
                client.createFile(path.path(), (short) 1, 1 << 20),
                List::of)) {
      ReplicaTarget target = file.addBlock(Set.of()).listTargets().getFirst();
      try (ReplicaChannel channel = target.connector().openChannel()) {
        channel.sendChunk("right".getBytes(UTF_8), false);
        channel.sendEnd();
        channel.awaitSync();
      }
      Set<String> servers = Set.of(target.server());

      assertThat(file.openStoredRange(RANGE, servers)).hasContent("right");

      storage.moveFile(path, hdfs.getRoot().resolve("renamed-" + isBehindRouter));
      storage.publishFile(path, "later".getBytes(UTF_8));
      if (isBehindRouter) {
        assertThatThrownBy(() -> file.openStoredRange(RANGE, servers))
            .hasMessageContaining("leads to the block");
      } else {
        assertThat(file.openStoredRange(RANGE, servers)).hasContent("right");
      }
    }
  }

  @Test
  void copiesTheAttributesOfADirectoryWithoutAQuotaSystem() throws IOException {
    try (var router =
        new DistributedFileSystem() {
          @Override
          public QuotaUsage getQuotaUsage(org.apache.hadoop.fs.Path path) throws IOException {
            throw new RemoteException(
                IOException.class.getName(), "The quota system is disabled in Router.");
          }
        }) {
      router.initialize(URI.create(hdfs.getRoot().toString()), CONFIGURATION);
      var source = new org.apache.hadoop.fs.Path("/old");
      var target = new org.apache.hadoop.fs.Path("/replacement");
      router.mkdirs(source);
      router.mkdirs(target);
      router.setXAttr(source, "user.retention", new byte[] {7});

      new HdfsReplacement(router, new HdfsClient(router)).copyDirectoryAttributes(source, target);

      assertThat(router.getXAttr(target, "user.retention")).containsExactly(7);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Rename of /a to /b is not allowed, no eligible destination in the same namespace was found",
        "/b is in a read only mount point"
      })
  void aRefusalOfTheMountTableIsPermanent(String message) {
    assertThat(
            HdfsErrors.translateException(
                hdfs.getRoot().resolve("b"),
                new RemoteException(IOException.class.getName(), message)))
        .isExactlyInstanceOf(StorageException.class);
  }

  /** A Router lists such a mount point as empty, and only the probe gets this exception. */
  @ParameterizedTest
  @ValueSource(strings = {"MountTableResolver", "MultipleDestinationMountTableResolver"})
  void aMountPointWhoseNameServicesAreAllDisabledIsUnavailable(String resolver) throws IOException {
    StoragePath mountPoint = hdfs.getRoot().resolve("logs/eu");
    try (var router =
            new DFSClient(URI.create(hdfs.getRoot().toString()), CONFIGURATION) {
              @Override
              public HdfsLocatedFileStatus getLocatedFileInfo(String path, boolean needBlockToken)
                  throws IOException {
                throw new RemoteException(
                    "org.apache.hadoop.hdfs.server.federation.router.NoLocationException",
                    "Cannot find locations for " + path + " in " + resolver);
              }
            };
        var client = new HdfsClient(router, CONFIGURATION)) {
      assertThatThrownBy(
              () ->
                  HdfsErrors.runHadoop(
                      mountPoint, () -> RouterMounts.requireAllNameServices(client, mountPoint)))
          .isInstanceOf(StorageUnavailableException.class)
          .hasMessageContaining("disabled");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"eu", "{eu}"})
  void readsAMountPointBelowADisabledOne(String name) throws IOException {
    StoragePath parent = hdfs.getRoot().resolve("disabled-" + name.length());
    StoragePath mountPoint = parent.resolve("eu");
    storage.createDirectories(mountPoint);
    storage.publishFile(mountPoint.resolve("part-00000"), new byte[1]);
    FileSystem router =
        interceptCalls(
            (_, method, arguments) -> {
              if (method.getName().matches("exists|findStatus")
                  && arguments[0] instanceof StoragePath path
                  && !path.startsWith(mountPoint)) {
                throw HdfsErrors.translateException(
                    path,
                    new RemoteException(
                        "org.apache.hadoop.hdfs.server.federation.router.NoLocationException",
                        "Cannot find locations for " + path.path() + " in MountTableResolver"));
              }
              return method.invoke(storage, arguments);
            });

    assertThat(InputLister.pinInputs(router, List.of(parent.resolve(name))).files()).hasSize(1);
  }

  @Test
  void recognizesAMountPoint() throws IOException {
    storage.createDirectory(hdfs.getRoot().resolve("ordinary"));
    try (var hadoop = new DFSClient(URI.create(hdfs.getRoot().toString()), CONFIGURATION)) {
      var router =
          (ClientProtocol)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {ClientProtocol.class},
                  (_, _, _) -> {
                    throw new RemoteException(
                        AccessControlException.class.getName(),
                        "The operation is not allowed because the path: /ordinary is a mount point");
                  });

      assertThat(RouterMounts.holdsMountPoint(hadoop.getNamenode(), "/ordinary")).isFalse();
      assertThat(RouterMounts.holdsMountPoint(router, "/ordinary")).isTrue();
    }
  }

  @Test
  void recognizesAnOverflowOfTheRoutersSpaceQuota() throws IOException {
    storage.createDirectory(hdfs.getRoot().resolve("staging"));
    storage.publishFile(hdfs.getRoot().resolve("staging/part"), new byte[1_000]);
    try (var fileSystem =
        org.apache.hadoop.fs.FileSystem.newInstance(
            URI.create(hdfs.getRoot().toString()), CONFIGURATION)) {
      String failure = new DSQuotaExceededException(900, 1_000).getMessage();

      assertThat(HdfsUsage.measureUsage(fileSystem, hdfs.getRoot().resolve("staging"), failure))
          .hasValueSatisfying(usage -> assertThat(usage.isFilledByDirectory()).isTrue());
    }
  }

  @Test
  void readsAFileOnceThroughTwoMountPoints() throws IOException {
    StoragePath alias = hdfs.getRoot().resolve("x=1");
    StoragePath file = hdfs.getRoot().resolve("other");
    LocatedStatus entry = storage.listLocated(file).getFirst();
    FileStatus status = entry.status();
    var aliasStatus =
        new FileStatus(
            alias,
            status.kind(),
            status.fileId(),
            status.length(),
            status.modificationTimeNanos(),
            status.permissions());
    for (String blockId : List.of(entry.firstBlockId(), "BP-foreign:1")) {
      FileSystem router =
          interceptCalls(
              (_, method, arguments) -> {
                boolean isAlias = alias.equals(arguments[0]);
                if (isAlias && method.getName().equals("listLocated")) {
                  return List.of(new LocatedStatus(aliasStatus, entry.blocks(), false, blockId));
                }
                return isAlias && method.getName().equals("findStatus")
                    ? Optional.of(aliasStatus)
                    : method.invoke(storage, arguments);
              });

      assertThat(InputLister.pinInputs(router, List.of(alias, file)).files())
          .hasSize(blockId.equals(entry.firstBlockId()) ? 1 : 2)
          .extracting(InputFile::path)
          .contains(alias);
    }
  }

  /** The outage ends with the call that it affects, or begins with it. */
  @ParameterizedTest
  @CsvSource({"listLocated, true", "listLocated, false", "findStatus, false"})
  void acceptsNoListingDuringWhichANameServiceWasDown(
      String affectedMethod, boolean isInitiallyDown) throws IOException {
    StoragePath logs = hdfs.getRoot().resolve("logs-" + affectedMethod + isInitiallyDown);
    storage.createDirectories(logs.resolve("day"));
    storage.publishFile(logs.resolve("day/events"), new byte[1]);
    boolean isListing = affectedMethod.equals("listLocated");
    StoragePath affectedPath = logs.resolve(isListing ? "day" : "day/events");
    var isDown = new AtomicBoolean(isInitiallyDown);
    FileSystem router =
        interceptCalls(
            (_, method, arguments) -> {
              if (method.getName().equals(affectedMethod) && affectedPath.equals(arguments[0])) {
                isDown.set(!isInitiallyDown);
                return isListing ? List.of() : Optional.empty();
              }
              if (method.getName().equals("requireAllServers") && isDown.get()) {
                throw new StorageUnavailableException("No namenode available", null);
              }
              return method.invoke(storage, arguments);
            });
    StoragePath input = isListing ? logs : logs.resolve("*/events");

    assertThatThrownBy(() -> InputLister.pinInputs(router, List.of(input)))
        .isInstanceOf(StorageUnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPinnedFileOfANameServiceThatIsDownHasNotChanged(boolean hasReturned) throws IOException {
    InputFile file =
        InputLister.pinInputs(storage, List.of(hdfs.getRoot().resolve("other"))).files().getFirst();
    var isDown = new AtomicBoolean(true);
    FileSystem router =
        interceptCalls(
            (_, method, arguments) -> {
              if (method.getName().equals("findStatus") && isDown.getAndSet(!hasReturned)) {
                return Optional.empty();
              }
              if (method.getName().equals("requireAllServers") && isDown.get()) {
                throw new StorageUnavailableException("No namenode available", null);
              }
              return method.invoke(storage, arguments);
            });

    if (hasReturned) {
      file.verifyUnchanged(router);
    } else {
      assertThatThrownBy(() -> file.verifyUnchanged(router))
          .isInstanceOf(StorageUnavailableException.class);
    }
  }

  private static FileSystem interceptCalls(InvocationHandler handler) {
    return (FileSystem)
        Proxy.newProxyInstance(
            FileSystem.class.getClassLoader(), new Class<?>[] {FileSystem.class}, handler);
  }

  @Test
  void refusesADirectoryThatIsInSeveralNameServices() throws IOException {
    storage.createDirectories(hdfs.getRoot().resolve("parent/empty"));
    storage.createDirectories(hdfs.getRoot().resolve("parent"));
    try (var router =
        new FilterFileSystem(
            org.apache.hadoop.fs.FileSystem.newInstance(
                URI.create(hdfs.getRoot().toString()), CONFIGURATION)) {
          @Override
          public ContentSummary getContentSummary(org.apache.hadoop.fs.Path path)
              throws IOException {
            return new ContentSummary.Builder()
                .directoryCount(2 * fs.getContentSummary(path).getDirectoryCount())
                .build();
          }
        }) {
      assertThatThrownBy(
              () ->
                  RouterMounts.checkOneNameService(
                      router, new org.apache.hadoop.fs.Path("/parent/empty")))
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContaining("over 2 name services");
    }
  }
}
