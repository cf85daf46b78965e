package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUsage;
import java.io.IOException;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HdfsUsageTest {
  @ParameterizedTest
  @CsvSource({
    "2, java.io.EOFException, true",
    "2, java.net.ConnectException, false",
    "2, java.net.SocketTimeoutException, false",
    "1, latency 2 ms, false"
  })
  void tellsFullDataNodesFromUnreachableOnes(
      int liveReplicaCount, String replicaState, boolean isOverflow) throws IOException {
    var fileSystem =
        new FilterFileSystem() {
          @Override
          public FsStatus getStatus() {
            return new FsStatus(1_000, 600, 400);
          }

          @Override
          public ContentSummary getContentSummary(Path path) {
            return new ContentSummary.Builder().spaceConsumed(600).build();
          }

          @Override
          public RemoteIterator<LocatedFileStatus> listFiles(Path path, boolean isRecursive) {
            BlockLocation[] blocks = {
              new BlockLocation(null, new String[liveReplicaCount], 0, 200)
            };
            return RemoteIterators.remoteIteratorFromSingleton(
                new LocatedFileStatus(new FileStatus(200, false, 3, 200, 0, path), blocks));
          }
        };
    String failure =
        "fewer than 2 DataNodes can store the block at offset 0: host:9866 (" + replicaState + ")";

    assertThat(
            HdfsUsage.measureUsage(fileSystem, StoragePath.parse("hdfs:///staging"), failure)
                .filter(StorageUsage::isFilledByDirectory)
                .isPresent())
        .isEqualTo(isOverflow);
  }
}
