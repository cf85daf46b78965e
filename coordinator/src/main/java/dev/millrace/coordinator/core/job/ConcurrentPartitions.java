package dev.millrace.coordinator.core.job;

import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.Backfill;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the partitions that other jobs write beside an output, or beside one of its ancestors. */
final class ConcurrentPartitions {
  private ConcurrentPartitions() {}

  /** Returns {@code plan} with the partitions that {@code otherUris}, which are canonical, name. */
  static JobPlan addToPlan(JobPlan plan, Map<String, String> settings, List<String> otherUris) {
    String[] output = plan.getOutputUri().split("/");
    Set<String> otherColumnUris = new TreeSet<>();
    Set<String> names = new TreeSet<>();
    for (String otherUri : otherUris) {
      String[] other = otherUri.split("/");
      int index = Arrays.mismatch(output, other);
      if (index >= 0
          && index < Math.min(output.length, other.length)
          && output[index].contains("=")
          && other[index].contains("=")) {
        names.add(other[index]);
        if (Backfill.hasOtherColumn(output[index], other[index], settings)) {
          otherColumnUris.add(String.join("/", Arrays.copyOf(other, index + 1)));
        }
      }
    }
    return plan.toBuilder()
        .setConcurrentPartitions(String.join("/", names))
        .addAllOtherColumnUris(otherColumnUris)
        .build();
  }

  /** Returns whether two jobs backfill one table by one column, with different output options. */
  static boolean haveOtherLayouts(
      JobRequest first, JobPlan firstPlan, JobRequest second, JobPlan secondPlan) {
    Map<String, String> settings = first.getProgram().getSettingsMap();
    Map<String, String> otherSettings = second.getProgram().getSettingsMap();
    return settings.containsKey(Backfill.SETTING)
        && otherSettings.containsKey(Backfill.SETTING)
        && Stream.of(
                Backfill.FORMAT_SETTING,
                Backfill.HEADER_SETTING,
                Backfill.PARTITION_COLUMNS_SETTING)
            .anyMatch(
                key ->
                    !settings
                        .getOrDefault(key, "")
                        .equalsIgnoreCase(otherSettings.getOrDefault(key, "")))
        && getTablePrefix(first, firstPlan).equals(getTablePrefix(second, secondPlan));
  }

  /** Returns a backfill's output URI up to the value of its outermost partition. */
  private static String getTablePrefix(JobRequest request, JobPlan plan) {
    String partition = request.getProgram().getSettingsOrThrow(Backfill.SETTING);
    String uri = plan.getOutputUri() + "/";
    return uri.endsWith(partition)
        ? uri.substring(0, uri.length() - partition.length() + partition.indexOf('=') + 1)
        : uri;
  }
}
