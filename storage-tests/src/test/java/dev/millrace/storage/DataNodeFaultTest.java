package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.lang.foreign.Arena;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs every private call of Hadoop against four DataNodes that demand block tokens and encrypted
 * transfers, so it also fails on an incompatible Hadoop version. Hadoop's own client and the block
 * files show what was stored.
 */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DataNodeFaultTest {
  /** Larger than the writer's window, so that a new replica has to copy from another. */
  private static final int BLOCK_BYTES = 20 << 20;

  private static final List<String> DATANODES =
      List.of("datanode0", "datanode1", "datanode2", "datanode3");
  private static final String FINALIZED = "finalized/subdir0/subdir0";
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final byte[] CONTENT = new byte[2 * BLOCK_BYTES - 1];

  @TempDir static Path directory;
  private static HdfsProcesses hdfs;
  private static DFSClient hadoop;

  private final FileSystem storage =
      new RoutingStorage(Map.of("HADOOP_CONF_DIR", directory.toString()));
  private final StoragePath file = hdfs.getRoot().resolve(UUID.randomUUID().toString());

  @BeforeAll
  @Timeout(180)
  static void startHdfs() throws Exception {
    new Random(1).nextBytes(CONTENT);
    Map<String, String> settings =
        Map.of(
            "dfs.blocksize", Integer.toString(BLOCK_BYTES),
            "dfs.block.access.token.enable", "true",
            "dfs.encrypt.data.transfer", "true",
            "dfs.encrypt.data.transfer.cipher.suites", "AES/CTR/NoPadding",
            "dfs.namenode.avoid.write.stale.datanode", "false",
            // The loser of a race between two replicas must not vanish while a test reads it.
            "dfs.namenode.startup.delay.block.deletion.sec", "3600",
            "dfs.client.socket-timeout", "600000");
    HdfsProcesses.writeSiteFile(directory, settings);
    hdfs = new HdfsProcesses(directory, List.of(), settings);
    hdfs.startDaemons("namenode", "datanode0", "datanode1", "datanode2", "datanode3");
    var configuration = new Configuration();
    settings.forEach(configuration::set);
    hadoop = new DFSClient(URI.create(hdfs.getRoot().toString()), configuration);
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
    hadoop.close();
  }

  @AfterEach
  void closeStorage() {
    storage.close();
  }

  @Test
  void replacesADataNodeThatIsPausedInTheFirstBlock() throws Exception {
    int faultOffset = BLOCK_BYTES - 1;
    try (StorageOutput output = storage.createFile(file)) {
      output.write(CONTENT, 0, faultOffset);
      String dataNode = waitForWritingDataNode();
      hdfs.signalDaemon(dataNode, "STOP");
      try {
        output.write(CONTENT, faultOffset, CONTENT.length - faultOffset);
        output.finish();
      } finally {
        hdfs.signalDaemon(dataNode, "CONT");
      }
    }
    assertStoresReplicas(3);
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void replacesADataNodeThatIsKilledAsTheLastBlockEnds() throws Exception {
    try (StorageOutput output = storage.createFile(file)) {
      output.write(CONTENT);
      // For an incomplete block, the NameNode lists the targets instead of the stored replicas.
      while (findBlockFiles(listBlocks().getFirst(), FINALIZED).size() < 3) {
        Thread.sleep(10);
      }
      hdfs.killDaemon(waitForWritingDataNode());
      output.finish();
    }
    assertStoresReplicas(3);
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void finishesOnTwoDataNodesIfNoneCanReplaceAKilledOne() throws Exception {
    int faultOffset = BLOCK_BYTES / 2;
    try (StorageOutput output = storage.createFile(file)) {
      output.write(CONTENT, 0, faultOffset);
      DATANODES.stream().filter(hdfs::isRunning).skip(2).forEach(hdfs::killDaemon);
      output.write(CONTENT, faultOffset, CONTENT.length - faultOffset);
      output.finish();
    }
    assertStoresReplicas(2);
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void namesEachFailureIfNoDataNodeRemains() {
    DATANODES.stream().filter(hdfs::isRunning).forEach(hdfs::killDaemon);
    assertThatThrownBy(() -> storage.publishFile(file, new byte[1]))
        .isInstanceOf(StorageUnavailableException.class)
        .hasMessageContainingAll("fewer than 2 DataNodes", "Connection refused");
  }

  @ParameterizedTest
  @CsvSource({"CRC32, 640", "CRC32C, 1048576", "NULL, 512"})
  void writesUnderAnyChecksumSetting(String type, String bytesPerChecksum, @TempDir Path site)
      throws Exception {
    HdfsProcesses.writeSiteFile(
        site, Map.of("dfs.checksum.type", type, "dfs.bytes-per-checksum", bytesPerChecksum));
    try (var client = new RoutingStorage(Map.of("HADOOP_CONF_DIR", site.toString()))) {
      client.publishFile(file, CONTENT);
      InputFile input = InputLister.pinInputs(client, List.of(file)).files().getFirst();
      assertThat(Arrays.mismatch(readInput(client, input), CONTENT)).isNegative();
    }
    assertStoresReplicas(3);
    // This client has the default checksum settings.
    InputFile input = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
    if (type.equals("NULL")) {
      assertThatThrownBy(() -> readInput(input)).hasMessageContaining("has no checksums");
    } else {
      assertThat(Arrays.mismatch(readInput(input), CONTENT)).isNegative();
    }
  }

  /** How a replica loses its checksums. */
  enum ChecksumLoss {
    DELETED_FILE,
    EMPTY_FILE,
    NULL_TYPE
  }

  @ParameterizedTest
  @EnumSource
  void readsTheOnlyReplicaThatHasChecksums(ChecksumLoss loss) throws Exception {
    InputFile input = writeFileWithoutChecksums(2, loss);
    // Each reader starts on a random replica. Plain reads come first, because they report none.
    for (int run = 0; run < 10; run++) {
      assertThat(storage.readFile(file)).isEqualTo(Arrays.copyOf(CONTENT, 1_000));
    }
    for (int run = 0; run < 10; run++) {
      assertThat(readInput(input)).isEqualTo(Arrays.copyOf(CONTENT, 1_000));
    }
  }

  @ParameterizedTest
  @EnumSource
  void failsPermanentlyIfNoReplicaHasChecksums(ChecksumLoss loss) throws Exception {
    InputFile input = writeFileWithoutChecksums(3, loss);
    assertThatThrownBy(() -> readInput(input))
        .isExactlyInstanceOf(StorageException.class)
        .hasMessageContaining("has no checksums");
    assertThatThrownBy(() -> storage.readFile(file))
        .isExactlyInstanceOf(StorageException.class)
        .hasMessageContainingAll(file.toString(), "has no checksums");
  }

  /** Changes the data of {@code replicaCount} replicas, and removes their checksums. */
  private InputFile writeFileWithoutChecksums(int replicaCount, ChecksumLoss loss)
      throws Exception {
    InputFile input = writeCorruptFile(0);
    LocatedBlock block = listBlocks().getFirst();
    for (Path blockFile : findBlockFiles(block, FINALIZED).subList(0, replicaCount)) {
      Files.write(blockFile, new byte[1_000]);
      Path checksumFile =
          Path.of(blockFile + "_" + block.getBlock().getGenerationStamp() + ".meta");
      switch (loss) {
        case DELETED_FILE -> Files.delete(checksumFile);
        case EMPTY_FILE -> Files.write(checksumFile, new byte[0]);
        case NULL_TYPE -> {
          byte[] checksums = Files.readAllBytes(checksumFile);
          checksums[Short.BYTES] = 0; // The type follows the version.
          Files.write(checksumFile, checksums);
        }
      }
    }
    return input;
  }

  @Test
  void reportsCorruptReplicasAfterAnIntactOneWasRead() throws Exception {
    InputFile input = writeCorruptFile(2);
    // Each reader starts on a random replica.
    while (listBlocks().getFirst().getLocations().length == 3) {
      assertThat(readInput(input)).isEqualTo(Arrays.copyOf(CONTENT, 1_000));
    }
  }

  @Test
  void failsPermanentlyAndReportsNothingIfAllReplicasAreCorrupt() throws Exception {
    InputFile input = writeCorruptFile(3);
    assertThatThrownBy(() -> readInput(input))
        .isExactlyInstanceOf(StorageException.class)
        .hasMessageContaining("every replica fails its checksum");
    assertThatThrownBy(() -> storage.readFile(file))
        .isExactlyInstanceOf(StorageException.class)
        .hasMessageContaining("too few replicas of a block can be verified");
    assertThat(listBlocks().getFirst().isCorrupt()).isFalse();
    assertThat(listBlocks().getFirst().getLocations()).hasSize(3);
  }

  @Test
  void readOfALocalRangeLoadsNoLaterPage() throws Exception {
    int endOffset = 2_000_000;
    storage.publishFile(file, Arrays.copyOf(CONTENT, 2 * endOffset));
    List<Path> blockFiles = findBlockFiles(listBlocks().getFirst(), FINALIZED);
    for (Path blockFile : blockFiles) {
      Libc.callWithDescriptor(
          blockFile,
          descriptor -> Libc.callFunction("posix_fadvise", descriptor, 0, 0, POSIX_FADV_DONTNEED));
      assumeFalse(isCached(blockFile, endOffset + 65_536), "the file system cannot evict pages");
    }
    InputFile input = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
    try (InputStream stream =
        storage.openPinnedFile(input).openRanges(List.of(new FileRange(1, endOffset - 1)))) {
      assertThat(stream.readAllBytes()).isEqualTo(Arrays.copyOfRange(CONTENT, 1, endOffset));
    }
    for (Path blockFile : blockFiles) {
      assertThat(isCached(blockFile, endOffset + 65_536)).isFalse();
    }
  }

  private static boolean isCached(Path path, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, offset, 1, arena).isLoaded();
    }
  }

  /** Uses Hadoop's writer, which adds no fourth replica beside a slow one. */
  private InputFile writeCorruptFile(int corruptReplicaCount) throws Exception {
    try (OutputStream output = hadoop.create(file.path(), /* overwrite= */ false)) {
      output.write(CONTENT, 0, 1_000);
    }
    waitForReplicaCount(0, 3);
    List<Path> blockFiles = findBlockFiles(listBlocks().getFirst(), FINALIZED);
    for (Path blockFile : blockFiles.subList(0, corruptReplicaCount)) {
      Files.write(blockFile, new byte[1_000]);
    }
    return InputLister.pinInputs(storage, List.of(file)).files().getFirst();
  }

  private byte[] readInput(InputFile input) throws IOException {
    return readInput(storage, input);
  }

  private byte[] readInput(FileSystem client, InputFile input) throws IOException {
    try (InputStream stream =
        client.openPinnedFile(input).openRanges(List.of(new FileRange(0, input.length())))) {
      return stream.readAllBytes();
    }
  }

  private void assertStoresReplicas(int minCount) throws Exception {
    assertThat(listBlocks()).hasSize(2);
    for (int index = 0; index < 2; index++) {
      waitForReplicaCount(
          index, minCount); // The NameNode itself would wait five minutes to copy one.
      LocatedBlock block = listBlocks().get(index);
      byte[] expected =
          Arrays.copyOfRange(
              CONTENT, index * BLOCK_BYTES, Math.min(CONTENT.length, (index + 1) * BLOCK_BYTES));
      assertThat(findBlockFiles(block, FINALIZED))
          .hasSizeGreaterThanOrEqualTo(minCount)
          .allSatisfy(
              path -> assertThat(Arrays.mismatch(Files.readAllBytes(path), expected)).isNegative());
    }
    try (InputStream input = hadoop.open(file.path())) {
      assertThat(Arrays.mismatch(input.readAllBytes(), CONTENT)).isNegative();
    }
  }

  private void waitForReplicaCount(int blockIndex, int minCount) throws Exception {
    while (countReplicas(listBlocks().get(blockIndex)) < minCount) {
      Thread.sleep(10);
    }
  }

  /**
   * Counts the reported replicas, and the finalized ones of killed DataNodes. A DataNode
   * acknowledges a replica before it reports it, so a killed one may never do so.
   */
  private static int countReplicas(LocatedBlock block) throws IOException {
    Set<String> dataNodeIds = new HashSet<>();
    for (DatanodeInfo location : block.getLocations()) {
      dataNodeIds.add(location.getDatanodeUuid());
    }
    for (Path blockFile : findBlockFiles(block, FINALIZED)) {
      String dataNode = getDataNodeName(blockFile);
      if (!hdfs.isRunning(dataNode)) {
        var version = new Properties();
        version.load(
            new StringReader(
                Files.readString(directory.resolve(dataNode, "data/current/VERSION"))));
        dataNodeIds.add(Objects.requireNonNull(version.getProperty("datanodeUuid")));
      }
    }
    return dataNodeIds.size();
  }

  private List<LocatedBlock> listBlocks() throws IOException {
    return hadoop.getLocatedBlocks(file.path(), 0, Long.MAX_VALUE).getLocatedBlocks();
  }

  /** Returns the name of a DataNode that is receiving the file's last block. */
  private String waitForWritingDataNode() throws Exception {
    LocatedBlock block = hadoop.getLocatedBlocks(file.path(), 0, 1).getLastLocatedBlock();
    while (findBlockFiles(block, "rbw").isEmpty()) {
      Thread.sleep(10);
    }
    return getDataNodeName(findBlockFiles(block, "rbw").getFirst());
  }

  private static String getDataNodeName(Path blockFile) {
    return directory.relativize(blockFile).getName(0).toString();
  }

  private static List<Path> findBlockFiles(LocatedBlock block, String subdirectory) {
    List<Path> paths = new ArrayList<>();
    for (String dataNode : DATANODES) {
      Path pool = directory.resolve(dataNode, "data/current", block.getBlock().getBlockPoolId());
      paths.add(pool.resolve("current", subdirectory, block.getBlock().getBlockName()));
    }
    return paths.stream().filter(Files::exists).toList();
  }
}
