package dev.millrace.coordinator.core.view;

/** One output file and the shuffled records behind it. {@code crc32c} is eight hex digits. */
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
    long heaviestKeyRecords) {}
