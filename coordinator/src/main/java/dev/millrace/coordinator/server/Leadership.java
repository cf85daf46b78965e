package dev.millrace.coordinator.server;

import org.jspecify.annotations.Nullable;

/**
 * A coordinator's role.
 *
 * @param leaderUrl the HTTP URL of the leader, as far as this coordinator knows one
 */
public record Leadership(String coordinatorId, boolean leading, @Nullable String leaderUrl) {}
