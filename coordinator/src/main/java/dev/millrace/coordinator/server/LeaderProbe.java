package dev.millrace.coordinator.server;

import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.log.LeaderInfo;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.transport.MessageConnection;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standby's connections to the leader's control port; see {@link ControlHandler}. For one thread.
 */
final class LeaderProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderProbe.class);
  private static final long MIN_RECONNECT_MILLIS = 10;

  enum Health {
    HEALTHY,
    LOG_STALLED,
    ABSENT
  }

  private final Duration timeout;
  private final ClusterKeys keys;
  private final LeaderInfo identity;
  private @Nullable Thread watcher;
  private long watchedNonce;
  private volatile @Nullable LeaderInfo reachedLeader;
  private volatile @Nullable LeaderInfo exitedLeader;

  LeaderProbe(ServerConfig config, ClusterKeys keys, LeaderInfo identity) {
    timeout = Duration.ofMillis(config.getSuspicionMillis());
    this.keys = keys;
    this.identity = identity;
  }

  Health checkHealth(LeaderInfo leader) {
    try (var connection = openConnection(leader)) {
      CoordinatorMessage reply = sendProbe(connection);
      if (reply.hasPing()) {
        return Health.HEALTHY;
      }
      return reply.getRefused().getNotLeader() ? Health.ABSENT : Health.LOG_STALLED;
    } catch (IOException e) {
      logFailure(leader, e);
      return Health.ABSENT;
    }
  }

  /**
   * Keeps a connection to {@code leader} in the background, which also tells it where its web UI
   * can find this coordinator.
   */
  void watchLeader(LeaderInfo leader) {
    if (watcher == null || watchedNonce != leader.getNonce()) {
      close();
      watchedNonce = leader.getNonce();
      watcher = Thread.ofVirtual().name("leader-watcher").start(() -> awaitExit(leader));
    }
  }

  /** Returns whether a watched leader has accepted a connection before, and now refuses them. */
  boolean hasExited(LeaderInfo leader) {
    return isSameLeader(exitedLeader, leader);
  }

  @Override
  public void close() {
    if (watcher != null) {
      watcher.interrupt();
    }
  }

  private void awaitExit(LeaderInfo leader) {
    long delayMillis = MIN_RECONNECT_MILLIS;
    while (!Thread.currentThread().isInterrupted()) {
      try (var connection = openConnection(leader)) {
        if (sendProbe(connection).hasPing()) {
          delayMillis = MIN_RECONNECT_MILLIS;
          connection.setReceiveTimeout(ControlHandler.RECEIVE_TIMEOUT);
          connection.receive(); // Throws when the connection closes.
        }
      } catch (IOException e) {
        // A refusal by itself may come from a firewall, or from a wrong advertised address.
        if (e instanceof ConnectException && isSameLeader(reachedLeader, leader)) {
          exitedLeader = leader;
          logFailure(leader, e);
          return;
        }
      }
      LockSupport.parkNanos(Duration.ofMillis(delayMillis).toNanos());
      delayMillis = Math.min(2 * delayMillis, timeout.toMillis());
    }
  }

  private MessageConnection<CoordinatorMessage, WorkerMessage> openConnection(LeaderInfo leader)
      throws IOException {
    MessageConnection<CoordinatorMessage, WorkerMessage> connection =
        MessageConnection.connect(
            HostPort.parse(leader.getControlAddress()), keys, CoordinatorMessage.parser(), timeout);
    reachedLeader = leader;
    return connection;
  }

  private CoordinatorMessage sendProbe(
      MessageConnection<CoordinatorMessage, WorkerMessage> connection) throws IOException {
    connection.setReceiveTimeout(timeout);
    connection.send(
        WorkerMessage.newBuilder()
            .setHeartbeat(Heartbeat.newBuilder().setStandbyUrl(identity.getHttpUrl()))
            .build());
    return connection.receive();
  }

  private static boolean isSameLeader(@Nullable LeaderInfo known, LeaderInfo leader) {
    return known != null && known.getNonce() == leader.getNonce();
  }

  private static void logFailure(LeaderInfo leader, IOException failure) {
    LOG.info(
        "Leader {} at {} does not answer: {}",
        leader.getCoordinatorId(),
        leader.getControlAddress(),
        failure.getMessage());
  }
}
