package dev.millrace.coordinator.server;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's role.
 *
 * @param leading false also while the leader's event loop is stalled, or while it reaches neither
 *     its log nor a worker
 * @param leaderUrl the HTTP URL of the leader, as far as this coordinator knows one
 * @param coordinatorUrls of the leaders that it has seen, and the standbys that have followed it
 * @param takeoverEpochMillis when it last succeeded another leader, whose memory of attempts and
 *     lost workers it lacks
 */
public record Leadership(
    String coordinatorId,
    boolean leading,
    @Nullable String leaderUrl,
    List<String> coordinatorUrls,
    @Nullable Long takeoverEpochMillis) {}
