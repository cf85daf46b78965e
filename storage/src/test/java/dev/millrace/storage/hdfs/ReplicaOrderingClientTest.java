package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedStripedBlock;
import org.junit.jupiter.api.Test;

class ReplicaOrderingClientTest {
  private final ExtendedBlock id = new ExtendedBlock("pool", 1);
  private final DatanodeInfo[] nodes =
      IntStream.range(0, 4)
          .mapToObj(
              index ->
                  new DatanodeInfo.DatanodeInfoBuilder()
                      .setHostName("host-" + index)
                      .setIpAddr("127.0.1." + index)
                      .build())
          .toArray(DatanodeInfo[]::new);
  private final String[] storageIds = {"disk-0", "disk-1", "disk-2", "disk-3"};
  private final StorageType[] storageTypes = new StorageType[4];

  @Test
  void putsAvoidedHostsLastByNameOrAddress() {
    var block = new LocatedBlock(id, nodes, storageIds, storageTypes);
    ReplicaOrderingClient.orderReplicas(block, List.of("127.0.1.2", "host-0"));

    assertThat(block.getLocations())
        .extracting(DatanodeInfo::getHostName)
        .containsExactly("host-1", "host-3", "host-2", "host-0");
    assertThat(block.getStorageIDs()).containsExactly("disk-1", "disk-3", "disk-2", "disk-0");
  }

  @Test
  void prefersALocalReplicaOnlyWhileItsDataNodeIsLive() throws IOException {
    var block = new LocatedBlock(id, nodes, storageIds, storageTypes);
    for (DatanodeInfo node : block.getLocations()) {
      node.setIpAddr("192.0.2.1"); // Only compared with this host's addresses.
      node.setLastUpdateMonotonic(10_000);
    }
    assertThat(ReplicaOrderingClient.tryMoveLocalReplicaFirst(block)).isFalse();

    DatanodeInfo local = block.getLocations()[2];
    local.setIpAddr("127.0.0.1");
    local.setLastUpdateMonotonic(5_000);
    assertThat(ReplicaOrderingClient.tryMoveLocalReplicaFirst(block)).isFalse();

    local.setLastUpdateMonotonic(9_000);
    assertThat(ReplicaOrderingClient.tryMoveLocalReplicaFirst(block)).isTrue();
    assertThat(block.getLocations()[0]).isSameAs(local);
  }

  @Test
  void keepsTheOrderOfAnErasureCodedBlock() {
    var block =
        new LocatedStripedBlock(
            id, nodes, storageIds, storageTypes, new byte[] {0, 1, 2, 3}, 0, false, null);
    ReplicaOrderingClient.orderReplicas(block, List.of("host-0"));

    assertThat(block.getLocations()[0].getHostName()).isEqualTo("host-0");
  }
}
