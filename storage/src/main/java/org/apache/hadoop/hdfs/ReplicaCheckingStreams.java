package org.apache.hadoop.hdfs;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.jspecify.annotations.NullMarked;

/**
 * Creates Hadoop's streams with a check of each replica that they open. This class belongs to
 * Millrace. It is in Hadoop's package because the streams' constructors are package-private.
 */
@NullMarked
public final class ReplicaCheckingStreams {
  /** Connects to one replica, or to one block of an erasure-coded group. */
  @FunctionalInterface
  public interface ReplicaOpener {
    BlockReader openReader() throws IOException;
  }

  /** Surrounds each call of a {@link ReplicaOpener}. */
  @FunctionalInterface
  public interface ReplicaCheck {
    /** Throws to make the stream use another replica, or parity. */
    BlockReader openCheckedReader(
        ReplicaOpener opener, LocatedBlock block, DatanodeInfo node, StorageType storageType)
        throws IOException;
  }

  private ReplicaCheckingStreams() {}

  /** Returns a stream that does not decrypt, over the file that starts with {@code blocks}. */
  public static DFSInputStream openStream(
      DFSClient client, String path, LocatedBlocks blocks, ReplicaCheck check) throws IOException {
    ErasureCodingPolicy policy = blocks.getErasureCodingPolicy();
    // Hadoop's legacy local reader returns stale bytes, or spins, at the end of a truncated file.
    boolean forbidsLocalReads = client.getClientContext().getUseLegacyBlockReaderLocal();
    if (policy == null) {
      return new DFSInputStream(client, path, /* verifyChecksum= */ true, blocks) {
        @Override
        boolean shortCircuitForbidden() {
          return forbidsLocalReads || super.shortCircuitForbidden();
        }

        @Override
        protected BlockReader getBlockReader(
            LocatedBlock block,
            long offset,
            long length,
            InetSocketAddress address,
            StorageType storageType,
            DatanodeInfo node)
            throws IOException {
          return check.openCheckedReader(
              () -> super.getBlockReader(block, offset, length, address, storageType, node),
              block,
              node,
              storageType);
        }
      };
    }
    return new DFSStripedInputStream(client, path, /* verifyChecksum= */ true, policy, blocks) {
      @Override
      boolean shortCircuitForbidden() {
        return forbidsLocalReads || super.shortCircuitForbidden();
      }

      @Override
      protected BlockReader getBlockReader(
          LocatedBlock block,
          long offset,
          long length,
          InetSocketAddress address,
          StorageType storageType,
          DatanodeInfo node)
          throws IOException {
        return check.openCheckedReader(
            () -> super.getBlockReader(block, offset, length, address, storageType, node),
            block,
            node,
            storageType);
      }
    };
  }
}
