package dev.millrace.coordinator.core.event;

/** The authenticated user behind a request, and that user's rights. */
public record Caller(String user, boolean administrator, int maxPriority) {}
