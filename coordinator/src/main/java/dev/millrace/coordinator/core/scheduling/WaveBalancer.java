package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.ProgressMeter;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a few waves of large maps that wait for disks evenly. With 107 maps on 80 slots, a first
 * wave of 80 ends no sooner for being full, and a second of 27 cannot keep the disks busy.
 */
final class WaveBalancer {
  private static final int MAX_WAVE_COUNT = 3;

  private static final int MIN_BLOCKS_PER_SPLIT = 2;

  /** Before this part of a map, compilation distorts its share of waiting. */
  private static final double MIN_MEASURED_FRACTION = 0.2;

  private static final double MIN_BLOCKED_FRACTION = 0.1;

  /** The maps that are at least half as large as the largest, or -1 before they are counted. */
  private long largeMapCount = -1;

  /** Returns the part of each worker's slots that first attempts should use, rounded up there. */
  double computeMapsPerSlot(Stage stage, Cluster cluster) {
    long slotCount = cluster.getHealthySlotCount();
    if (!stage.isMap()
        || !cluster.hasComparableHosts()
        || stage.getTaskCount() <= slotCount
        || stage.getTaskCount() > MAX_WAVE_COUNT * slotCount) {
      return 1;
    }
    if (largeMapCount < 0) {
      Task largest =
          Collections.max(stage.getTasks(), Comparator.comparingLong(Task::getInputBytes));
      largeMapCount =
          stage.getJob().getInput().getBlocks(largest).size() < MIN_BLOCKS_PER_SPLIT
              ? 0
              : stage.getTasks().stream()
                  .filter(task -> 2 * task.getInputBytes() >= largest.getInputBytes())
                  .count();
    }
    return largeMapCount <= slotCount || isComputeBound(stage)
        ? 1
        : (double) largeMapCount / (double) (Math.ceilDiv(largeMapCount, slotCount) * slotCount);
  }

  private static boolean isComputeBound(Stage stage) {
    List<ProgressMeter> meters =
        stage.getRunning().stream().limit(BoundedScan.LIMIT).map(Attempt::getProgress).toList();
    double meanFraction =
        meters.stream().mapToDouble(ProgressMeter::getFraction).average().orElse(0);
    return meanFraction >= MIN_MEASURED_FRACTION
        && meters.stream().mapToDouble(ProgressMeter::getBlockedFraction).average().orElse(1)
            < MIN_BLOCKED_FRACTION;
  }
}
