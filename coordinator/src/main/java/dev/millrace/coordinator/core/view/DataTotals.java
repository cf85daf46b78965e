package dev.millrace.coordinator.core.view;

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
    long badRecords) {}
