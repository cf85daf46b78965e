package dev.millrace.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.millrace.protocol.config.ConfigKeys;
import dev.millrace.protocol.config.NodeConfig;
import java.lang.management.ManagementFactory;

/** Divides this machine among the workers of a local cluster. */
final class LocalSizing {
  private static final double TASK_MEMORY_FRACTION = 0.6;

  private LocalSizing() {}

  /** Returns each worker's share of the tasks that both the processors and the memory allow. */
  static int computeSlotCount(ClusterSpec spec) {
    long taskMemoryBytes = NodeConfig.of(spec.settings()).get(ConfigKeys.WORKER_TASK_MEMORY);
    long memoryBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    int machineSlotCount =
        Math.min(
            Runtime.getRuntime().availableProcessors(),
            (int) (memoryBytes * TASK_MEMORY_FRACTION / taskMemoryBytes));
    return Math.max(1, machineSlotCount / Math.max(1, spec.workerCount()));
  }
}
