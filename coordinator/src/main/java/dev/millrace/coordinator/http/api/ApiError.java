package dev.millrace.coordinator.http.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of every error reply.
 *
 * @param leaderUrl with {@link ErrorCode#NOT_LEADER}, the last known leader
 */
public record ApiError(ErrorCode code, String message, @Nullable String leaderUrl) {}
