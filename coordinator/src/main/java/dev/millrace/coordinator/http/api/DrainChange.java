package dev.millrace.coordinator.http.api;

import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /api/v1/workers/{id}/drain}. */
public record DrainChange(@Nullable Boolean draining, @Nullable Long withinMillis) {}
