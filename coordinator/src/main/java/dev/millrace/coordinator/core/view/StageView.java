package dev.millrace.coordinator.core.view;

/**
 * One stage of a pipeline. The counts of a stage that has not finished are 0.
 *
 * @param resultRecords what its reducers wrote or, in a map-only stage, its maps emitted
 */
public record StageView(
    String name,
    StageState state,
    int mapCount,
    int reducerCount,
    long inputRecords,
    long resultRecords,
    long elapsedMillis) {}
