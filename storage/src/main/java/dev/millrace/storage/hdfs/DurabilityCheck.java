package dev.millrace.storage.hdfs;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * Confirms that enough DataNodes have synced each block of a new file.
 *
 * <p>Only a block's last packet carries the sync flag. If a DataNode fails while that packet is in
 * flight, the client drops it, and the others finalize the block without a sync. The one trace of
 * such a recovery is a new generation stamp.
 */
final class DurabilityCheck {
  private static final int MAX_POLL_MILLIS = 4_096;

  private final DFSClient client;
  private final String path;
  private final int minReplicaCount;
  private final Map<Long, Long> generationStampsByOffset = new HashMap<>();

  DurabilityCheck(DFSClient client, String path, int replication) {
    this.client = client;
    this.path = path;
    minReplicaCount = Math.min(2, replication);
  }

  boolean hasGenerationStamp(long blockOffset) {
    return generationStampsByOffset.containsKey(blockOffset);
  }

  /** Called when the block at {@code blockOffset} has been flushed and is about to end. */
  void recordGenerationStamp(long blockOffset) throws IOException {
    // The range includes the previous block, so a failed sync ends the write now and not at close.
    LocatedBlocks blocks = client.getLocatedBlocks(path, Math.max(0, blockOffset - 1), 2);
    LocatedBlock block = blocks.getLastLocatedBlock();
    if (block == null) {
      throw new IOException("another file has replaced it");
    }
    generationStampsByOffset.put(blockOffset, block.getBlock().getGenerationStamp());
    if (blockOffset > 0) {
      verifyGenerationStamp(blocks.get(0));
    }
  }

  /** DataNodes report replicas asynchronously, and closing the file waits for only one. */
  void waitUntilDurable() throws IOException {
    try {
      for (int delayMillis = 1; !isDurable(); delayMillis *= 2) {
        if (delayMillis > MAX_POLL_MILLIS) {
          throw new IOException(
              "fewer than " + minReplicaCount + " DataNodes have stored the file");
        }
        Thread.sleep(delayMillis);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for replicas", e);
    }
  }

  private boolean isDurable() throws IOException {
    LocatedBlocks blocks = client.getLocatedBlocks(path, 0, Long.MAX_VALUE);
    for (LocatedBlock block : blocks.getLocatedBlocks()) {
      verifyGenerationStamp(block);
      if (block.isCorrupt() || block.getLocations().length < minReplicaCount) {
        return false;
      }
    }
    return !blocks.isUnderConstruction();
  }

  private void verifyGenerationStamp(LocatedBlock block) throws IOException {
    if (!Objects.equals(
        generationStampsByOffset.get(block.getStartOffset()),
        block.getBlock().getGenerationStamp())) {
      throw new IOException(
          "a DataNode failed while the block at offset "
              + block.getStartOffset()
              + " was being synced");
    }
  }
}
