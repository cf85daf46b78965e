package dev.millrace.coordinator.core.view;

/** A user token, without its secret. */
public record TokenView(
    String id,
    String user,
    boolean administrator,
    boolean monitoring,
    int maxPriority,
    long issueEpochMillis) {}
