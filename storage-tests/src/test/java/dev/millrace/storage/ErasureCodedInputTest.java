package dev.millrace.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.millrace.storage.routing.RoutingStorage;
import dev.millrace.table.listing.InputLister;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A DataNode holds only stripes of an erasure-coded block, so it cannot be read as a replica. */
@Timeout(180)
class ErasureCodedInputTest {
  private static final String POLICY_NAME = "XOR-2-1-1024k";
  private static final int START_OFFSET = 1_000;

  @Test
  void readsARangeAcrossBlockGroupsAlsoWithoutOneDataNode(@TempDir Path directory)
      throws Exception {
    // A direct read of a block file would still succeed after its DataNode was killed.
    HdfsProcesses.writeSiteFile(directory, Map.of("dfs.client.read.shortcircuit", "false"));
    byte[] content = new byte[5 << 20];
    new Random(1).nextBytes(content);
    byte[] expected = Arrays.copyOfRange(content, START_OFFSET, content.length);
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of());
        FileSystem storage = new RoutingStorage(Map.of("HADOOP_CONF_DIR", directory.toString()))) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1", "datanode2");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath file = hdfs.getRoot().resolve("striped");
      writeStripedFile(file, content);
      InputFile pinned = InputLister.pinInputs(storage, List.of(file)).files().getFirst();

      assertThat(readFromStartOffset(storage, pinned)).isEqualTo(expected);
      hdfs.killDaemon("datanode0");
      assertThat(readFromStartOffset(storage, pinned)).isEqualTo(expected);
      hdfs.killDaemon("datanode1");
      hdfs.killDaemon("datanode2");
      assertThatThrownBy(() -> storage.readFile(file))
          .isInstanceOf(StorageUnavailableException.class)
          .hasMessageContaining("too few blocks");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, has no checksums", "false, too few replicas of a block can be verified"})
  void decodesADamagedBlockFromParityOrFails(
      boolean losesChecksums, String expectedMessage, @TempDir Path directory) throws Exception {
    byte[] content = new byte[2 << 20]; // One group of two data blocks and a parity block.
    new Random(1).nextBytes(content);
    byte[] expected = Arrays.copyOfRange(content, START_OFFSET, content.length);
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of());
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1", "datanode2");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath file = hdfs.getRoot().resolve("striped");
      writeStripedFile(file, content);
      InputFile pinned = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
      List<Path> checksumFiles = listStripedChecksumFiles(directory);
      assertThat(checksumFiles).hasSize(3);

      damageBlock(checksumFiles.get(0), losesChecksums);
      assertThat(Arrays.mismatch(readFromStartOffset(storage, pinned), expected)).isNegative();
      assertThat(Arrays.mismatch(storage.readFile(file), content)).isNegative();

      damageBlock(checksumFiles.get(1), losesChecksums);
      assertThatThrownBy(() -> readFromStartOffset(storage, pinned))
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContainingAll(file.toString(), expectedMessage);
    }
  }

  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void decodesATruncatedLocalBlockFromParity(@TempDir Path directory) throws Exception {
    int blockBytes = (512 << 10) + 480;
    byte[] content = new byte[(1 << 20) + blockBytes]; // The second data block has blockBytes.
    new Random(1).nextBytes(content);
    // The clients of a context share the first one's choice of block reader.
    HdfsProcesses.writeSiteFile(directory, Map.of("dfs.client.context", "truncated-block"));
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of());
        FileSystem storage = new RoutingStorage(Map.of("HADOOP_CONF_DIR", directory.toString()))) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1", "datanode2");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath file = hdfs.getRoot().resolve("striped");
      writeStripedFile(file, content);
      InputFile pinned = InputLister.pinInputs(storage, List.of(file)).files().getFirst();
      Path blockFile = getBlockFile(listStripedChecksumFiles(directory).get(1));
      byte[] expected = Arrays.copyOfRange(content, START_OFFSET, content.length);

      for (int length : new int[] {blockBytes - 480, 256 << 10, 0}) {
        Files.write(blockFile, Arrays.copyOf(Files.readAllBytes(blockFile), length));

        assertThat(Arrays.mismatch(storage.readFile(file), content)).isNegative();
        assertThat(Arrays.mismatch(readFromStartOffset(storage, pinned), expected)).isNegative();
      }
    }
  }

  /** A read makes the DataNode's block scanner report the block, and is an outage until then. */
  @Test
  void tooManyTruncatedBlocksFailPermanently(@TempDir Path directory) throws Exception {
    try (var hdfs = new HdfsProcesses(directory, List.of(), Map.of());
        FileSystem storage = new RoutingStorage(Map.of())) {
      hdfs.startDaemons("namenode", "datanode0", "datanode1", "datanode2");
      HdfsProcesses.awaitWritable(storage, hdfs.getRoot());
      StoragePath file = hdfs.getRoot().resolve("striped");
      writeStripedFile(file, new byte[2 << 20]);
      for (Path checksumFile : listStripedChecksumFiles(directory).subList(0, 2)) {
        Files.write(getBlockFile(checksumFile), new byte[5_000]);
      }

      Throwable failure = catchThrowable(() -> storage.readFile(file));
      while (failure instanceof StorageUnavailableException) {
        Thread.sleep(100);
        failure = catchThrowable(() -> storage.readFile(file));
      }
      assertThat(failure)
          .isExactlyInstanceOf(StorageException.class)
          .hasMessageContaining("marked it corrupt");
    }
  }

  private static Path getBlockFile(Path checksumFile) {
    return Path.of(checksumFile.toString().replaceFirst("_[0-9]+\\.meta$", ""));
  }

  /** Returns them by index in the group: the IDs of striped blocks are negative, and ascend. */
  private static List<Path> listStripedChecksumFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().matches("blk_-.*\\.meta"))
          .sorted(Comparator.comparing(Path::getFileName).reversed())
          .toList();
    }
  }

  /** Fills the block of {@code checksumFile} with zeros. */
  private static void damageBlock(Path checksumFile, boolean losesChecksums) throws IOException {
    Path blockFile = getBlockFile(checksumFile);
    Files.write(blockFile, new byte[(int) Files.size(blockFile)]);
    if (losesChecksums) {
      Files.delete(checksumFile);
    }
  }

  private static void writeStripedFile(StoragePath file, byte[] content) throws Exception {
    var configuration = new Configuration();
    configuration.setLong("dfs.blocksize", 1 << 20);
    try (var client = new DFSClient(URI.create(file.toString()), configuration)) {
      // A registered DataNode receives no block before its first heartbeat has reported its space.
      while (Arrays.stream(client.datanodeReport(DatanodeReportType.LIVE))
              .filter(dataNode -> dataNode.getRemaining() > 0)
              .count()
          < 3) {
        Thread.sleep(50);
      }
      client.enableErasureCodingPolicy(POLICY_NAME);
      client.setErasureCodingPolicy("/", POLICY_NAME);
      try (OutputStream output = client.create(file.path(), false)) {
        output.write(content);
      }
      assertThat(client.getFileInfo(file.path()).isErasureCoded()).isTrue();
    }
    int dataBlockCount = Math.ceilDiv(content.length, 1 << 20);
    HdfsProcesses.awaitLocationCount(file, dataBlockCount + Math.ceilDiv(dataBlockCount, 2));
  }

  private static byte[] readFromStartOffset(FileSystem storage, InputFile file) throws IOException {
    var range = new FileRange(START_OFFSET, file.length() - START_OFFSET);
    try (InputStream input = storage.openPinnedFile(file).openRanges(List.of(range))) {
      return input.readAllBytes();
    }
  }
}
