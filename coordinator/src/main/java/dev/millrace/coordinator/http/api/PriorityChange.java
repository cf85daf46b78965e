package dev.millrace.coordinator.http.api;

import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /api/v1/jobs/{id}/priority}. */
public record PriorityChange(@Nullable Integer priority) {}
