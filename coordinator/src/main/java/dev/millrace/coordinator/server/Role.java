package dev.millrace.coordinator.server;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The process's current role, which the coordinator thread sets and any thread reads. */
final class Role {
  private static final long ELECTION_WAIT_MILLIS = 1_000;

  private final ServerConfig config;
  private volatile @Nullable Leader leader;
  private volatile @Nullable String leaderUrl;
  private volatile long lastWorkerContactMillis;
  private final Set<String> coordinatorUrls = new TreeSet<>();
  private @Nullable Long takeoverEpochMillis;

  Role(ServerConfig config) {
    this.config = config;
  }

  synchronized void becomeCandidate() {
    leaderUrl = null;
    leader = null;
  }

  synchronized void becomeStandby(String otherUrl) {
    leaderUrl = otherUrl;
    notifyAll();
  }

  synchronized void becomeLeader(Leader elected, String ownUrl) {
    recordWorkerContact(); // Workers get one timeout to find the new leader.
    takeoverEpochMillis = coordinatorUrls.isEmpty() ? null : System.currentTimeMillis();
    leader = elected;
    leaderUrl = ownUrl;
    notifyAll();
  }

  synchronized Leadership getLeadership(String coordinatorId) {
    Leader current = leader;
    return new Leadership(
        coordinatorId,
        current != null && current.isResponsive(),
        leaderUrl,
        List.copyOf(coordinatorUrls),
        takeoverEpochMillis);
  }

  /** Called for each leader in the log, and for each standby of this process. */
  synchronized void addCoordinator(String url) {
    coordinatorUrls.add(url);
  }

  /**
   * Returns this process's leader, and waits briefly for an election that is in progress.
   *
   * @throws NotLeaderException if the process does not lead
   */
  synchronized Leader awaitLeader() {
    long deadlineMillis = MonotonicClock.getMillis() + ELECTION_WAIT_MILLIS;
    try {
      while (leaderUrl == null && MonotonicClock.getMillis() < deadlineMillis) {
        wait(Math.max(1, deadlineMillis - MonotonicClock.getMillis()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Leader current = leader;
    if (current == null) {
      throw new NotLeaderException(leaderUrl);
    }
    return current;
  }

  void recordWorkerContact() {
    lastWorkerContactMillis = MonotonicClock.getMillis();
  }

  /** Returns whether no worker has reached this process within the takeover timeout. */
  boolean isIsolated() {
    return MonotonicClock.getMillis() - lastWorkerContactMillis > config.takeoverTimeoutMillis();
  }
}
