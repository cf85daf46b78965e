package dev.millrace.coordinator.http.api;

import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /api/v1/queues/NAME}. An absent limit stays as it is. */
public record QueueChange(@Nullable Integer minPercent, @Nullable Integer maxPercent) {}
