package dev.millrace.systemtests.cluster;

import java.util.Collections;
import java.util.List;

/**
 * The shape of a {@link TestCluster}. Every setting that it does not name has the product's
 * default.
 *
 * @param host an address of this machine; off loopback, nodes use TLS and encrypt the shuffle
 * @param slotCounts one entry for each worker
 * @param diskBytes if positive, each worker gets a control group and a disk of this size
 */
public record ClusterSpec(
    String host,
    int coordinatorCount,
    List<Integer> slotCounts,
    String taskMemory,
    boolean hdfs,
    long diskBytes) {
  public static ClusterSpec ofWorkers(int workerCount, int slotCount) {
    return ofSlots(Collections.nCopies(workerCount, slotCount));
  }

  public static ClusterSpec ofSlots(List<Integer> slotCounts) {
    return new ClusterSpec("127.0.0.1", 1, slotCounts, "128m", false, 0);
  }

  public ClusterSpec withHost(String address) {
    return new ClusterSpec(address, coordinatorCount, slotCounts, taskMemory, hdfs, diskBytes);
  }

  public ClusterSpec withCoordinators(int count) {
    return new ClusterSpec(host, count, slotCounts, taskMemory, hdfs, diskBytes);
  }

  public ClusterSpec withTaskMemory(String size) {
    return new ClusterSpec(host, coordinatorCount, slotCounts, size, hdfs, diskBytes);
  }

  public ClusterSpec withHdfs(boolean enabled) {
    return new ClusterSpec(host, coordinatorCount, slotCounts, taskMemory, enabled, diskBytes);
  }

  /** Needs root; see {@link WorkerResources#findUnavailableReason}. */
  public ClusterSpec withOwnDisks(long capacityBytes) {
    return new ClusterSpec(host, coordinatorCount, slotCounts, taskMemory, hdfs, capacityBytes);
  }

  List<String> formatNodeOptions() {
    return List.of("--set", "bind-host=" + host, "--set", "security.shared-identity=true");
  }
}
