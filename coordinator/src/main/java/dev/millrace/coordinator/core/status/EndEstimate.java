package dev.millrace.coordinator.core.status;

/**
 * When a job is expected to end, and the range in which it may.
 *
 * @param isBounded false while one of its last attempts hangs, so that it may end arbitrarily later
 */
public record EndEstimate(
    long earliestEpochMillis,
    long expectedEpochMillis,
    long latestEpochMillis,
    boolean isBounded) {}
