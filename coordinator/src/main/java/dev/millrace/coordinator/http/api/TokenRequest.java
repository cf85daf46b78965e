package dev.millrace.coordinator.http.api;

import org.jspecify.annotations.Nullable;

/** The body of {@code POST /api/v1/tokens}. */
public record TokenRequest(
    @Nullable String user,
    boolean administrator,
    boolean monitoring,
    @Nullable Integer maxPriority) {}
