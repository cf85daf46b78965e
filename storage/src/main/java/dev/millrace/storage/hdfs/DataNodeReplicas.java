package dev.millrace.storage.hdfs;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.replica.Replica;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.BlockReader;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.client.impl.BlockReaderFactory;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;

/**
 * Reads a block from one chosen DataNode, which Hadoop's public streams cannot do. This is the only
 * user of Hadoop's private block reader. Thread-safe.
 */
final class DataNodeReplicas {
  /** A DataNode whose latest heartbeat is this much older than another's may be stale. */
  private static final long MAX_HEARTBEAT_LAG_MILLIS = 4_000;

  private final DFSClient client;
  private final Configuration configuration;
  private final UserGroupInformation user = UserGroupInformation.getCurrentUser();

  /** Known once a DataNode of this host has appeared among a block's locations. */
  private volatile @Nullable String localRack;

  DataNodeReplicas(DFSClient client, Configuration configuration) throws IOException {
    this.client = client;
    this.configuration = configuration;
  }

  /** Returns the replicas in random order, so that readers of one block start on different ones. */
  List<Replica> listReplicas(String path, LocatedBlock block, List<String> avoidedHosts)
      throws IOException {
    DatanodeInfo[] nodes = block.getLocations();
    long latestHeartbeatMillis = Long.MIN_VALUE;
    for (DatanodeInfo node : nodes) {
      latestHeartbeatMillis = Math.max(latestHeartbeatMillis, node.getLastUpdateMonotonic());
    }
    List<Replica> replicas = new ArrayList<>();
    for (int index = 0; index < nodes.length; index++) {
      DatanodeInfo node = nodes[index];
      StorageType storageType = block.getStorageTypes()[index];
      boolean isAvoided =
          avoidedHosts.contains(node.getHostName())
              || avoidedHosts.contains(node.getIpAddr())
              || !node.isInService()
              || latestHeartbeatMillis - node.getLastUpdateMonotonic() > MAX_HEARTBEAT_LAG_MILLIS;
      replicas.add(
          new Replica(
              node.getHostName(),
              node.getXferAddr(),
              isAvoided ? Replica.Tier.AVOIDED : getDistanceTier(node),
              range -> openReplica(path, block, node, storageType, range)));
    }
    Collections.shuffle(replicas);
    return replicas;
  }

  private Replica.Tier getDistanceTier(DatanodeInfo node) throws IOException {
    if (DFSUtilClient.isLocalAddress(new InetSocketAddress(node.getIpAddr(), 0))) {
      localRack = node.getNetworkLocation();
      return Replica.Tier.LOCAL;
    }
    return node.getNetworkLocation().equals(localRack)
        ? Replica.Tier.SAME_RACK
        : Replica.Tier.REMOTE;
  }

  private InputStream openReplica(
      String path, LocatedBlock block, DatanodeInfo node, StorageType storageType, FileRange range)
      throws IOException {
    String address = node.getXferAddr(client.getConf().isConnectToDnViaHostname());
    BlockReader reader =
        new BlockReaderFactory(client.getConf())
            .setConfiguration(configuration)
            .setUserGroupInformation(user)
            .setClientName(client.getClientName())
            .setClientCacheContext(client.getClientContext())
            .setCachingStrategy(client.getDefaultReadCachingStrategy())
            .setRemotePeerFactory(client)
            .setInetSocketAddress(NetUtils.createSocketAddr(address))
            .setDatanodeInfo(node)
            .setStorageType(storageType)
            .setFileName(path)
            .setBlock(block.getBlock())
            .setBlockToken(block.getBlockToken())
            .setStartOffset(range.offset() - block.getStartOffset())
            .setLength(range.length())
            .setVerifyChecksum(true)
            .setAllowShortCircuitLocalReads(true)
            .build();
    return new BulkInputStream() {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          return reader.read(bytes, offset, length);
        } catch (ChecksumException e) {
          client.reportBadBlocks(
              new LocatedBlock[] {new LocatedBlock(block.getBlock(), new DatanodeInfo[] {node})});
          throw e;
        }
      }

      @Override
      public void close() throws IOException {
        reader.close();
      }
    };
  }
}
