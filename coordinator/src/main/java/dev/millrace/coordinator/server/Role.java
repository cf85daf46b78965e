package dev.millrace.coordinator.server;

import dev.millrace.protocol.log.LogPosition;
import dev.millrace.protocol.message.LeaderClaim;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process's current role, which the coordinator thread sets and any thread reads. */
final class Role {
  private static final Logger LOG = LoggerFactory.getLogger(Role.class);
  private static final long ELECTION_WAIT_MILLIS = 1_000;
  private static final Comparator<LeaderClaim> LOG_ORDER =
      Comparator.comparingLong(LeaderClaim::getFenceGeneration)
          .thenComparingLong(LeaderClaim::getFenceIndex);

  private final ServerConfig config;
  private volatile @Nullable Leader leader;
  private volatile @Nullable String leaderUrl;
  private volatile long lastWorkerContactMillis;
  private final Set<String> coordinatorUrls = new TreeSet<>();
  private @Nullable Long takeoverEpochMillis;

  /** Set while a leader resigns in favor of a successor that it cannot read from the log. */
  private @Nullable String successorUrl;

  Role(ServerConfig config) {
    this.config = config;
  }

  synchronized void becomeCandidate() {
    leaderUrl = successorUrl;
    successorUrl = null;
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

  /** Makes this process's leader resign if {@code claim} has a later fence. */
  synchronized void acceptClaim(LeaderClaim claim) {
    Leader current = leader;
    if (current != null
        && successorUrl == null
        && LOG_ORDER.compare(claim, createClaim(current.getFence(), "")) > 0) {
      LOG.warn("No longer leading: {} has taken over the log", claim.getHttpUrl());
      successorUrl = claim.getHttpUrl();
      leaderUrl = successorUrl;
      current.resign();
    }
  }

  /** Describes the result of {@link #awaitLeader}. */
  synchronized LeaderClaim awaitOwnClaim() {
    return createClaim(awaitLeader().getFence(), Objects.requireNonNull(leaderUrl));
  }

  static LeaderClaim createClaim(LogPosition fence, String httpUrl) {
    return LeaderClaim.newBuilder()
        .setFenceGeneration(fence.getGeneration())
        .setFenceIndex(fence.getIndex())
        .setHttpUrl(httpUrl)
        .build();
  }

  synchronized Leadership getLeadership(String coordinatorId) {
    Leader current = leader;
    return new Leadership(
        coordinatorId,
        current != null && current.isResponsive() && !(current.mayHaveSuccessor() && isIsolated()),
        leaderUrl,
        List.copyOf(coordinatorUrls),
        takeoverEpochMillis);
  }

  /** See {@link CoordinatorService#mayHaveSuccessor}. */
  boolean mayHaveSuccessor() {
    Leader current = leader;
    return current != null && current.isResponsive() && current.mayHaveSuccessor();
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
