package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.protocol.message.AttemptResult;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Weighs a job's partitions by the largest segments of each map. It affects only speed. */
public final class PartitionSizes {
  public static final Attachable.Key<PartitionSizes> KEY =
      new Attachable.Key<>(PartitionSizes::new);

  private static final double FILE_COST_BYTES = 1 << 20; // Of creating and syncing a part file.
  private static final int MIN_HEAVY_WEIGHT = 4;

  private final Map<Integer, Long> reportedBytes = new HashMap<>();
  private final Set<Task> heavyTasks = new LinkedHashSet<>();
  private long unreportedBytes;
  private int sampleCount;
  private int weighedSampleCount;
  private double[] weights = {};

  /** Learns from some of the maps that ended under an earlier leader. Unpacking one is costly. */
  public void addAdoptedSample(Supplier<AttemptResult> map) {
    if (sampleCount < BoundedScan.LIMIT) {
      addSample(map.get());
    }
  }

  void addSample(AttemptResult map) {
    sampleCount++;
    unreportedBytes += map.getMap().getProduced().getByteCount();
    for (Map.Entry<Integer, Long> large : map.getLargePartitionBytesMap().entrySet()) {
      reportedBytes.merge(large.getKey(), large.getValue(), Long::sum);
      unreportedBytes -= large.getValue();
    }
  }

  /** Returns how much of a group's size {@code partition} takes: 1 if all are equal. */
  public double getWeight(int partition) {
    return weights.length == 0 ? 1 : weights[partition];
  }

  /** Returns the tasks that fill a group alone, the largest first. */
  public Set<Task> getHeavyTasks() {
    return heavyTasks;
  }

  /** Scales the weights to give no more groups than equal ones, whenever the sample has doubled. */
  public void updateWeights(Stage reduces, int groupSize) {
    if (reportedBytes.isEmpty() || sampleCount < 2 * weighedSampleCount) {
      return;
    }
    weighedSampleCount = sampleCount;
    double fixedBytes = FILE_COST_BYTES * sampleCount / reduces.getJob().getMaps().getTaskCount();
    double unitBytes = fixedBytes + (double) Math.max(0, unreportedBytes) / reduces.getTaskCount();
    weights = new double[reduces.getTaskCount()];
    Arrays.setAll(weights, index -> 1 + (double) reportedBytes.getOrDefault(index, 0L) / unitBytes);
    while (countGroups(groupSize) > Math.ceilDiv(weights.length, groupSize)) {
      Arrays.setAll(weights, index -> 0.95 * weights[index]);
    }
    heavyTasks.clear();
    reduces.getTasks().stream()
        .filter(task -> weights[task.getIndex()] >= Math.max(MIN_HEAVY_WEIGHT, groupSize))
        .sorted(Comparator.comparingDouble(task -> -weights[task.getIndex()]))
        .forEach(heavyTasks::add);
  }

  private int countGroups(int groupSize) {
    int groupCount = 0;
    double freeWeight = 0;
    for (double weight : weights) {
      groupCount += weight > freeWeight ? 1 : 0;
      freeWeight = (weight > freeWeight ? groupSize : freeWeight) - weight;
    }
    return groupCount;
  }
}
