package dev.millrace.coordinator.core.view;

/** Gauges of the cluster, and counters that start at zero in each epoch. */
public record ClusterMetrics(
    String clusterId,
    int epoch,
    int liveWorkers,
    int suspectWorkers,
    int totalSlots,
    int busySlots,
    int queuedJobs,
    int runningJobs,
    int atRiskJobs,
    int onTrackJobs,
    int missedJobs,
    long pendingTasks,
    long neededSlots,
    long logStallMillis,
    long submittedJobs,
    long committedJobs,
    long failedJobs,
    long lostWorkers,
    long fetchFailures,
    AttemptCounts attempts) {}
