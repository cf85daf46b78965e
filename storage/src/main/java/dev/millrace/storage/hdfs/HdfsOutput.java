package dev.millrace.storage.hdfs;

import static dev.millrace.storage.hdfs.HdfsErrors.runHadoop;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.TransferMeter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.crypto.CryptoOutputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a file that was created with {@code SYNC_BLOCK}, so that DataNodes sync each block's end.
 */
final class HdfsOutput extends StorageOutput {
  private static final Logger LOG = LoggerFactory.getLogger(HdfsOutput.class);

  private final StoragePath path;
  private final FSDataOutputStream stream;
  private final long blockBytes;
  private final DurabilityCheck durability;
  private final TransferMeter meter;
  private List<String> pipelineHosts = List.of();
  private boolean closed;

  HdfsOutput(
      StoragePath path,
      FSDataOutputStream stream,
      long blockBytes,
      DurabilityCheck durability,
      TransferMeter meter) {
    this.meter = meter;
    this.path = path;
    this.stream = stream;
    this.blockBytes = blockBytes;
    this.durability = durability;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws StorageException {
    runMetered(length, () -> writeRange(bytes, offset, offset + length));
  }

  /** Sets up the current block's pipeline, and does all that precedes the end of that block. */
  @Override
  public void flush() throws StorageException {
    if (stream.getPos() > 0) {
      runHadoop(path, this::prepareBlockEnd);
    }
  }

  @Override
  public void finish() throws StorageException {
    runMetered(
        0,
        () -> {
          if (stream.getPos() > 0) {
            prepareBlockEnd();
          }
          closed = true;
          stream.close();
          durability.waitUntilDurable();
        });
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
              runHadoop(path, stream::close);
            } catch (StorageException e) {
              LOG.debug("Cannot close the abandoned file {}", path, e);
            }
          });
    }
  }

  private void runMetered(int byteCount, HdfsErrors.HadoopAction action) throws StorageException {
    updatePipelineHosts();
    List<String> hosts = pipelineHosts;
    meter.blockedTime.startInterval();
    hosts.forEach(meter.writes::startRequest);
    try {
      runHadoop(path, action);
      hosts.forEach(host -> meter.writes.addBytes(host, byteCount));
    } finally {
      hosts.forEach(meter.writes::endRequest);
      meter.blockedTime.endInterval();
    }
  }

  /** Between two blocks there is no pipeline, and the previous one is still being synced. */
  private void updatePipelineHosts() {
    OutputStream wrapped = stream.getWrappedStream();
    if (wrapped instanceof CryptoOutputStream encrypting) {
      wrapped = encrypting.getWrappedStream();
    }
    DatanodeInfo[] nodes = ((DFSOutputStream) wrapped).getPipeline();
    if (nodes != null) {
      pipelineHosts = Arrays.stream(nodes).map(DatanodeInfo::getHostName).distinct().toList();
    }
  }

  /** Pauses before the last byte of each block, because writing that byte ends the block. */
  private void writeRange(byte[] bytes, int start, int end) throws IOException {
    while (start < end) {
      long bytesUntilPause = blockBytes - (stream.getPos() + 1) % blockBytes;
      int count = (int) Math.min((long) end - start, bytesUntilPause);
      stream.write(bytes, start, count);
      start += count;
      if (count == bytesUntilPause) {
        prepareBlockEnd();
      }
    }
  }

  private void prepareBlockEnd() throws IOException {
    long blockOffset = (stream.getPos() - 1) / blockBytes * blockBytes;
    if (!durability.hasGenerationStamp(blockOffset)) {
      stream.hflush();
      durability.recordGenerationStamp(blockOffset);
    }
  }
}
