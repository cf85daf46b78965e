package dev.millrace.worker.daemon;

import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.Ping;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.transport.MessageConnection;
import dev.millrace.worker.core.Connection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks for the successor of a leader that cannot reach its log, and perhaps no other coordinator
 * either. Unlike a registration, a probe sends no inventory. Thread-safe.
 */
final class SuccessorProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final List<HostPort> addresses;
  private final ClusterKeys keys;
  private final Set<HostPort> pendingAddresses = ConcurrentHashMap.newKeySet();

  SuccessorProbe(List<HostPort> addresses, ClusterKeys keys) {
    this.addresses = addresses;
    this.keys = keys;
  }

  /** Passes the claim of each other coordinator that leads to {@code leader}. Does not block. */
  void startProbes(HostPort leaderAddress, Connection leader) {
    for (HostPort address : addresses) {
      if (!address.equals(leaderAddress) && pendingAddresses.add(address)) {
        Thread.ofPlatform()
            .daemon()
            .name("successor-probe")
            .start(() -> probeCoordinator(address, leader));
      }
    }
  }

  private void probeCoordinator(HostPort address, Connection leader) {
    try (MessageConnection<CoordinatorMessage, WorkerMessage> connection =
        MessageConnection.connect(address, keys, CoordinatorMessage.parser(), TIMEOUT)) {
      connection.setReceiveTimeout(TIMEOUT);
      connection.send(
          WorkerMessage.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()).build());
      Ping reply = connection.receive().getPing();
      if (reply.hasLeader()) {
        leader.send(
            WorkerMessage.newBuilder()
                .setHeartbeat(Heartbeat.newBuilder().setLeader(reply.getLeader()))
                .build());
      }
    } catch (IOException _) {
      // The leader repeats its request while its log is stalled.
    } finally {
      pendingAddresses.remove(address);
    }
  }
}
