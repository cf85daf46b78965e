package dev.millrace.coordinator.core.view;

/**
 * What a running or failed reduce attempt last reported of its partition.
 *
 * @param storedBytes extrapolated while the partition is being fetched
 * @param description names the key that was being reduced, if the program reports it; or is empty
 */
public record UnfinishedPartition(long storedBytes, boolean skewed, String description) {}
