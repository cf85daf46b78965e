package dev.millrace.systemtests.cluster;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The shape of a {@link TestCluster}. Every setting that it does not name has the product's
 * default.
 *
 * @param host an address of this machine; off loopback, nodes use TLS and encrypt the shuffle
 * @param slotCounts one entry for each worker
 * @param diskBytes if positive, each worker gets a control group and a disk of this size
 * @param settings {@code key=value} entries of every node's configuration
 */
public record ClusterSpec(
    String host,
    int coordinatorCount,
    List<Integer> slotCounts,
    String taskMemory,
    boolean hdfs,
    long diskBytes,
    List<String> settings) {
  public static ClusterSpec ofWorkers(int workerCount, int slotCount) {
    return ofSlots(Collections.nCopies(workerCount, slotCount));
  }

  public static ClusterSpec ofSlots(List<Integer> slotCounts) {
    return new ClusterSpec("127.0.0.1", 1, slotCounts, "128m", false, 0, List.of());
  }

  public ClusterSpec withHost(String address) {
    return new ClusterSpec(
        address, coordinatorCount, slotCounts, taskMemory, hdfs, diskBytes, settings);
  }

  public ClusterSpec withCoordinators(int count) {
    return new ClusterSpec(host, count, slotCounts, taskMemory, hdfs, diskBytes, settings);
  }

  public ClusterSpec withTaskMemory(String size) {
    return new ClusterSpec(host, coordinatorCount, slotCounts, size, hdfs, diskBytes, settings);
  }

  public ClusterSpec withHdfs(boolean enabled) {
    return new ClusterSpec(
        host, coordinatorCount, slotCounts, taskMemory, enabled, diskBytes, settings);
  }

  /** Needs root; see {@link WorkerResources#findUnavailableReason}. */
  public ClusterSpec withOwnDisks(long capacityBytes) {
    return new ClusterSpec(
        host, coordinatorCount, slotCounts, taskMemory, hdfs, capacityBytes, settings);
  }

  public ClusterSpec withSetting(String setting) {
    return new ClusterSpec(
        host,
        coordinatorCount,
        slotCounts,
        taskMemory,
        hdfs,
        diskBytes,
        Stream.concat(settings.stream(), Stream.of(setting)).toList());
  }

  List<String> formatNodeOptions() {
    return Stream.concat(Stream.of("bind-host=" + host), settings.stream())
        .flatMap(setting -> Stream.of("--set", setting))
        .toList();
  }
}
