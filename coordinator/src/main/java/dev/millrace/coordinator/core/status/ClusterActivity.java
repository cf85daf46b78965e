package dev.millrace.coordinator.core.status;

import dev.millrace.coordinator.core.view.AttemptCounts;

/** The scheduler's part of the cluster metrics. */
public record ClusterActivity(
    int liveWorkers,
    int suspectWorkers,
    int totalSlots,
    int busySlots,
    long pendingTasks,
    long neededSlots,
    long lostWorkers,
    long fetchFailures,
    AttemptCounts attempts) {}
