package dev.millrace.worker.daemon;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Adds carrier threads while all of them are blocked. A virtual thread keeps its carrier during a
 * file operation, so a few requests for a hung disk would otherwise stop the whole shuffle server.
 * One thread uses it.
 */
final class CarrierMonitor {
  private static final int MAX_CARRIER_COUNT = 4_096;

  private @Nullable Thread probe;

  /** The scheduler's own parallelism, or 0 while that applies. */
  private int defaultCarrierCount;

  /** Doubles the carriers if no virtual thread could start since the previous call. */
  void adjustCarriers() {
    boolean isBlocked = probe != null && probe.isAlive();
    if (!isBlocked) {
      probe = Thread.startVirtualThread(() -> {});
    }
    if (!isBlocked && defaultCarrierCount == 0) {
      return; // The management classes stay unloaded.
    }
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int carrierCount = scheduler.getParallelism();
    if (defaultCarrierCount == 0) {
      defaultCarrierCount = carrierCount;
    }
    if (isBlocked) {
      scheduler.setParallelism(Math.min(2 * carrierCount, MAX_CARRIER_COUNT));
      Thread.startVirtualThread(() -> {}); // Only a submission makes the scheduler add carriers.
    } else if (scheduler.getMountedVirtualThreadCount() <= defaultCarrierCount / 2) {
      scheduler.setParallelism(defaultCarrierCount);
      defaultCarrierCount = 0;
    }
  }
}
