package dev.millrace.coordinator.core.view;

import org.jspecify.annotations.Nullable;

/**
 * One stage of a pipeline. The counts of a pending stage are 0.
 *
 * @param resultRecords what its reducers wrote or, in a map-only stage, its maps emitted; null
 *     until it has finished, and if a restored log lacks its end
 */
public record StageView(
    String name,
    StageState state,
    int mapCount,
    int reducerCount,
    long inputRecords,
    @Nullable Long resultRecords,
    long elapsedMillis) {}
