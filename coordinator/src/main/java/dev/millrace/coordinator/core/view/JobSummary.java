package dev.millrace.coordinator.core.view;

import org.jspecify.annotations.Nullable;

/**
 * One row of the job list.
 *
 * @param progress from 0 to 1
 * @param atRisk whether the job has missed its deadline, is estimated to miss it, or has one and is
 *     making no progress
 * @param waitingFor what an active job is waiting for
 * @param failure why the job failed
 * @param cancelled whether it failed because a user cancelled it
 */
public record JobSummary(
    String id,
    String name,
    String user,
    int priority,
    JobState state,
    double progress,
    TaskCounts maps,
    TaskCounts reduces,
    String outputUri,
    long submitEpochMillis,
    @Nullable Long endEpochMillis,
    long elapsedMillis,
    @Nullable Long deadlineEpochMillis,
    @Nullable Long estimatedEndEpochMillis,
    boolean atRisk,
    @Nullable String waitingFor,
    @Nullable String failure,
    boolean cancelled) {
  /** Starts the logged failure of a cancelled job, in every version of the log. */
  public static final String CANCELLATION_PREFIX = "The job was cancelled by ";
}
