package dev.millrace.coordinator.core.job;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the partitions that other jobs write beside an output, or beside one of its ancestors. */
final class ConcurrentPartitions {
  private ConcurrentPartitions() {}

  /** Returns the {@code concurrent_partitions} of a job's plan. All URIs are canonical. */
  static String joinNames(String outputUri, List<String> otherUris) {
    String[] output = outputUri.split("/");
    Set<String> names = new TreeSet<>();
    for (String otherUri : otherUris) {
      String[] other = otherUri.split("/");
      int index = Arrays.mismatch(output, other);
      if (index >= 0
          && index < Math.min(output.length, other.length)
          && output[index].contains("=")
          && other[index].contains("=")) {
        names.add(other[index]);
      }
    }
    return String.join("/", names);
  }
}
