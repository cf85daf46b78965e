package dev.millrace.coordinator.core.state;

import dev.millrace.table.catalog.TableUri;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The output paths of active jobs. No reserved path equals or contains another. A table is not
 * reserved, because its commits detect their own conflicts.
 */
public final class OutputReservations {
  private final NavigableMap<String, String> jobIdsByPrefix = new TreeMap<>();

  /** Returns whether two canonical URIs are equal or one is an ancestor of the other. */
  public static boolean isOverlapping(String firstUri, String secondUri) {
    return !TableUri.isTable(firstUri)
        && (toPrefix(firstUri).startsWith(toPrefix(secondUri))
            || toPrefix(secondUri).startsWith(toPrefix(firstUri)));
  }

  /** Returns the ID of a job whose output path overlaps {@code outputUri}. */
  public @Nullable String findOverlappingJob(String outputUri) {
    String prefix = toPrefix(outputUri);
    Map.Entry<String, String> ancestor = jobIdsByPrefix.floorEntry(prefix);
    if (ancestor != null && prefix.startsWith(ancestor.getKey())) {
      return ancestor.getValue();
    }
    Map.Entry<String, String> descendant = jobIdsByPrefix.ceilingEntry(prefix);
    return descendant != null && descendant.getKey().startsWith(prefix)
        ? descendant.getValue()
        : null;
  }

  void reservePath(String outputUri, String jobId) {
    if (!TableUri.isTable(outputUri)) {
      jobIdsByPrefix.put(toPrefix(outputUri), jobId);
    }
  }

  void releasePath(String outputUri) {
    jobIdsByPrefix.remove(toPrefix(outputUri));
  }

  private static String toPrefix(String uri) {
    return uri + "/";
  }
}
