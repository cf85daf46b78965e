package dev.millrace.storage.hdfs;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.InvalidPathHandleException;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsPathHandle;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.jspecify.annotations.Nullable;

/** A client whose streams try the replicas on avoided hosts last. */
final class ReplicaOrderingClient extends DFSClient {
  /** A DataNode whose latest heartbeat is this much older than another's may be stale. */
  private static final long MAX_HEARTBEAT_LAG_MILLIS = 3_000;

  private final Supplier<List<String>> avoidedHosts;

  ReplicaOrderingClient(URI uri, Configuration configuration, Supplier<List<String>> avoidedHosts)
      throws IOException {
    super(uri, configuration);
    this.avoidedHosts = avoidedHosts;
  }

  @Override
  public LocatedBlocks getLocatedBlocks(String path, long offset, long length) throws IOException {
    LocatedBlocks blocks = super.getLocatedBlocks(path, offset, length);
    List<String> hosts = avoidedHosts.get();
    if (blocks != null && !hosts.isEmpty()) {
      blocks.getLocatedBlocks().forEach(block -> orderReplicas(block, hosts));
    }
    return blocks;
  }

  /**
   * The NameNode does not order the replicas of a located status. This keeps only the blocks that
   * need no such order, and a stream looks up the others when it reaches them.
   */
  @Override
  public @Nullable HdfsLocatedFileStatus getLocatedFileInfo(String path, boolean needsBlockTokens)
      throws IOException {
    HdfsLocatedFileStatus status = super.getLocatedFileInfo(path, needsBlockTokens);
    if (status != null && status.getLocatedBlocks() != null) {
      for (var blocks = status.getLocatedBlocks().getLocatedBlocks().iterator();
          blocks.hasNext(); ) {
        LocatedBlock block = blocks.next();
        if (tryMoveLocalReplicaFirst(block)) {
          orderReplicas(block, avoidedHosts.get());
        } else {
          blocks.remove();
        }
      }
    }
    return status;
  }

  /** Returns null unless the file matches {@code handle} and has {@code length} bytes. */
  @Nullable DFSInputStream openIfUnchanged(HdfsPathHandle handle, long length) throws IOException {
    try {
      DFSInputStream stream = open(handle, getConf().getIoBufferSize(), true);
      if (stream.getFileLength() == length) {
        return stream;
      }
      stream.close();
      return null;
    } catch (InvalidPathHandleException _) {
      return null;
    }
  }

  /** Returns false unless a live DataNode on this host has a replica. */
  static boolean tryMoveLocalReplicaFirst(LocatedBlock block) throws IOException {
    if (block.isStriped()) {
      return false;
    }
    DatanodeInfo[] nodes = block.getLocations();
    long latestHeartbeatMillis = Long.MIN_VALUE;
    for (DatanodeInfo node : nodes) {
      latestHeartbeatMillis = Math.max(latestHeartbeatMillis, node.getLastUpdateMonotonic());
    }
    for (int index = 0; index < nodes.length; index++) {
      DatanodeInfo node = nodes[index];
      if (node.isInService()
          && latestHeartbeatMillis - node.getLastUpdateMonotonic() < MAX_HEARTBEAT_LAG_MILLIS
          && DFSUtilClient.isLocalAddress(new InetSocketAddress(node.getIpAddr(), 0))) {
        Collections.swap(Arrays.asList(nodes), 0, index);
        return true;
      }
    }
    return false;
  }

  /** The sort is stable, so the NameNode's order by distance remains among the other hosts. */
  static void orderReplicas(LocatedBlock block, List<String> avoidedHosts) {
    // The locations of an erasure-coded block hold different parts of it, identified by position.
    if (!block.isStriped()) {
      Arrays.sort(
          block.getLocations(),
          Comparator.comparingInt(
              node ->
                  Math.max(
                      avoidedHosts.indexOf(node.getHostName()),
                      avoidedHosts.indexOf(node.getIpAddr()))));
      block.updateCachedStorageInfo();
    }
  }
}
