package dev.millrace.storage.hdfs;

import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/** A client whose streams try the replicas on avoided hosts last. */
final class ReplicaOrderingClient extends DFSClient {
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
