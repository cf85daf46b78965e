package dev.millrace.coordinator.server;

import org.jspecify.annotations.Nullable;

/** This coordinator does not lead. A change that it was processing may still have taken effect. */
public final class NotLeaderException extends RuntimeException {
  private final @Nullable String leaderUrl;

  public NotLeaderException(@Nullable String leaderUrl) {
    super("This coordinator is not the leader" + (leaderUrl == null ? "" : "; try " + leaderUrl));
    this.leaderUrl = leaderUrl;
  }

  public @Nullable String getLeaderUrl() {
    return leaderUrl;
  }
}
