package dev.millrace.coordinator.http.api;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The body of every error reply.
 *
 * @param leaderUrl with {@link ErrorCode#NOT_LEADER}, the last known leader
 */
public record ApiError(ErrorCode code, String message, @Nullable String leaderUrl) {
  /** Makes parsing fail for the JSON error of another server, such as a proxy. */
  public ApiError {
    requireNonNull(code);
    requireNonNull(message);
  }
}
