package dev.millrace.coordinator.core.view;

/** The slot time of one user's jobs in one queue, over the life of the cluster's log. */
public record UsageView(String queue, String user, long slotMillis) {}
