package dev.millrace.coordinator.core.view;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;

/** Records and bytes, summed over one winning attempt of each task. */
public record DataTotals(
    long plannedInputBytes,
    long inputBytes,
    long inputRecords,
    long shuffleRecords,
    long shuffleBytes,
    long storedShuffleBytes,
    long outputRecords,
    long outputBytes,
    long badRecords,
    Map<String, Long> skippedLines,
    Map<String, Long> filterCounts) {
  public DataTotals {
    skippedLines = requireNonNullElse(skippedLines, Map.of()); // Absent in a reply of 0.2.0.
    filterCounts = requireNonNullElse(filterCounts, Map.of()); // Absent in a reply of 0.4.0.
  }
}
