package dev.millrace.coordinator.core.view;

import org.jspecify.annotations.Nullable;

/**
 * One output task's rows and the shuffled records behind them.
 *
 * @param fileName the task's part name if it has several files or none
 * @param crc32c eight hex digits, or empty if the task has several files or none
 */
public record PartitionView(
    int index,
    String fileName,
    long outputBytes,
    long outputRecords,
    String crc32c,
    long shuffleBytes,
    long shuffleRecords,
    long keyCount,
    String heaviestKey,
    long heaviestKeyRecords,
    @Nullable String stage) {}
