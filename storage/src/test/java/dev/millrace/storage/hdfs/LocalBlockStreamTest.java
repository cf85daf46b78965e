package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.FileRange;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.util.DataChecksum;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalBlockStreamTest {
  private final Random random = new Random(1);
  private final byte[] content = new byte[100_001];

  @TempDir Path directory;

  @BeforeEach
  void writeReplica() throws IOException {
    random.nextBytes(content);
    Files.write(directory.resolve("block"), content);
    writeChecksums(DataChecksum.Type.CRC32C, 512);
  }

  @ParameterizedTest
  @CsvSource({"CRC32C,512", "CRC32,4096", "NULL,512"})
  void readsAnyRange(DataChecksum.Type type, int chunkBytes) throws IOException {
    writeChecksums(type, chunkBytes);
    for (int run = 0; run < 200; run++) {
      int start = random.nextInt(content.length);
      int end = Math.min(content.length, start + random.nextInt(1 << random.nextInt(19)));
      assertThat(readRange(start, end)).isEqualTo(Arrays.copyOfRange(content, start, end));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 50_000, 100_000})
  void detectsAChangedByte(int offset) throws IOException {
    content[offset]++;
    Files.write(directory.resolve("block"), content);
    assertThatThrownBy(() -> readRange(1_000, content.length))
        .isInstanceOf(ChecksumException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 51_200, 100_000})
  void detectsATruncatedBlockFile(int length) throws IOException {
    Files.write(directory.resolve("block"), Arrays.copyOf(content, length));
    assertThatThrownBy(() -> readRange(1_000, content.length)).isInstanceOf(EOFException.class);
  }

  @Test
  void appendDuringTheReadIsNoCorruption() throws IOException {
    Path blockFile = directory.resolve("block");
    try (var input =
        new LocalBlockStream(
            blockFile, directory.resolve("meta"), new FileRange(0, content.length))) {
      Files.move(directory.resolve("meta"), directory.resolve("meta-of-next-generation"));
      Files.write(blockFile, new byte[] {1}, StandardOpenOption.APPEND);

      assertThatThrownBy(input::readAllBytes).isExactlyInstanceOf(IOException.class);
    }
  }

  private void writeChecksums(DataChecksum.Type type, int chunkBytes) throws IOException {
    DataChecksum checksum = DataChecksum.newDataChecksum(type, chunkBytes);
    byte[] checksums = new byte[checksum.getChecksumSize(content.length)];
    checksum.calculateChunkedSums(content, 0, content.length, checksums, 0);
    try (var output = new DataOutputStream(Files.newOutputStream(directory.resolve("meta")))) {
      BlockMetadataHeader.writeHeader(output, checksum);
      output.write(checksums);
    }
  }

  private byte[] readRange(int start, int end) throws IOException {
    var range = new FileRange(start, end - start);
    Path blockFile = directory.resolve("block");
    LocalBlockStream.prefetchRange(blockFile, range);
    try (var input = new LocalBlockStream(blockFile, directory.resolve("meta"), range)) {
      return input.readAllBytes();
    }
  }
}
