package dev.millrace.coordinator.server;

import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.log.LeaderInfo;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.LeaderClaim;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.transport.MessageConnection;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader's predecessor of the takeover, which it cannot notice without access to the log.
 */
final class TakeoverAnnouncer implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Thread thread;

  /** Does nothing if {@code predecessor} is null. */
  TakeoverAnnouncer(@Nullable LeaderInfo predecessor, LeaderClaim claim, ClusterKeys keys) {
    thread =
        Thread.ofVirtual()
            .name("takeover-announcer")
            .start(
                () -> {
                  while (predecessor != null
                      && !Thread.currentThread().isInterrupted()
                      && !trySendClaim(predecessor, claim, keys)) {
                    LockSupport.parkNanos(TIMEOUT.toNanos());
                  }
                });
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Returns whether {@code predecessor} has answered, or its port is closed. */
  private static boolean trySendClaim(LeaderInfo predecessor, LeaderClaim claim, ClusterKeys keys) {
    try (MessageConnection<CoordinatorMessage, WorkerMessage> connection =
        MessageConnection.connect(
            HostPort.parse(predecessor.getControlAddress()),
            keys,
            CoordinatorMessage.parser(),
            TIMEOUT)) {
      connection.setReceiveTimeout(TIMEOUT);
      connection.send(
          WorkerMessage.newBuilder().setHeartbeat(Heartbeat.newBuilder().setLeader(claim)).build());
      connection.receive();
      return true;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
