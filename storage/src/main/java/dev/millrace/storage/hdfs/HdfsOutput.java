package dev.millrace.storage.hdfs;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a file that was created with {@code SYNC_BLOCK}, so that DataNodes sync each block's end.
 */
final class HdfsOutput extends StorageOutput {
  private static final Logger LOG = LoggerFactory.getLogger(HdfsOutput.class);
  private static final int MAX_REPLICA_POLL_MILLIS = 4_096;

  private final DFSClient client;
  private final StoragePath path;
  private final OutputStream stream;
  private final int minReplicaCount;
  private boolean closed;

  HdfsOutput(DFSClient client, StoragePath path, OutputStream stream, int replication) {
    this.client = client;
    this.path = path;
    this.stream = stream;
    minReplicaCount = Math.min(2, replication);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws StorageException {
    try {
      stream.write(bytes, offset, length);
    } catch (IOException e) {
      throw HdfsErrors.translateException(path, e);
    }
  }

  @Override
  public void finish() throws StorageException {
    closed = true;
    try {
      stream.close();
      // DataNodes report replicas asynchronously, and close() waits for only one.
      for (int delayMillis = 1; !isReplicated(); delayMillis *= 2) {
        if (delayMillis > MAX_REPLICA_POLL_MILLIS) {
          throw new IOException(
              "fewer than " + minReplicaCount + " DataNodes have stored the file");
        }
        Thread.sleep(delayMillis);
      }
    } catch (IOException e) {
      throw HdfsErrors.translateException(path, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw HdfsErrors.translateException(path, e);
    }
  }

  /**
   * Closes in the background, because HDFS has no abort and a flush can wait for a dead DataNode.
   */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      Thread.startVirtualThread(
          () -> {
            try {
              stream.close();
            } catch (IOException e) {
              LOG.debug("Cannot close the abandoned file {}", path, e);
            }
          });
    }
  }

  private boolean isReplicated() throws IOException {
    var blocks = client.getLocatedBlocks(path.path(), 0, Long.MAX_VALUE);
    for (LocatedBlock block : blocks.getLocatedBlocks()) {
      if (block.isCorrupt() || block.getLocations().length < minReplicaCount) {
        return false;
      }
    }
    return !blocks.isUnderConstruction();
  }
}
