package dev.millrace.worker.daemon;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.InventoryPart;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.transport.MessageConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the leading coordinator and stays registered with it. One thread serves each address, so a
 * suspended coordinator delays no other. While the leader is silent the others are tried too, and
 * its connection stays open until one of them accepts the worker.
 */
final class CoordinatorLink {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLink.class);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(15);
  private static final long MIN_RETRY_MILLIS = 10;
  private static final long MAX_RETRY_MILLIS = 200;
  private static final int MAX_UNANSWERED_HEARTBEATS = 5;
  private static final int INVENTORY_PART_BYTES = 4 << 20;

  /** Called under the lock, except {@link #joinCluster}. */
  interface Handler {
    /** Returns the registration without its finished attempts. */
    Register createRegistration();

    /** Returns the serialized {@code AttemptEnded} of each finished attempt. */
    List<ByteString> listFinishedAttempts();

    /** Returns false if the worker must not serve that cluster. */
    boolean joinCluster(String clusterId);

    /** Receives the leader's messages, starting with {@code Registered}. */
    void handleMessage(CoordinatorMessage message);
  }

  private final Object lock;
  private final Handler handler;
  private final UnsavedTaskLogs taskLogs = new UnsavedTaskLogs();
  private final List<Thread> threads = new ArrayList<>();

  // Every connection that has sent Register gets all later messages, as any may become the
  // leader's.
  private final List<MessageConnection<CoordinatorMessage, WorkerMessage>> connections =
      new CopyOnWriteArrayList<>();
  private @Nullable MessageConnection<CoordinatorMessage, WorkerMessage> leader;
  private int leaderEpoch;
  private int unansweredHeartbeats;
  private volatile boolean closed;

  CoordinatorLink(Object lock, Handler handler) {
    this.lock = lock;
    this.handler = handler;
  }

  void start(List<HostPort> addresses, ClusterKeys keys) {
    for (HostPort address : addresses) {
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name("coordinator-" + address)
              .start(() -> maintainConnection(address, keys)));
    }
  }

  /** Sends {@code message}, or drops it if there is no connection. Does not need the lock. */
  void send(WorkerMessage.Builder message) {
    WorkerMessage built = message.build();
    for (MessageConnection<CoordinatorMessage, WorkerMessage> connection : connections) {
      connection.send(built);
    }
  }

  /** Sends task output now, and again after a failover. Does not need the lock. */
  void sendTaskLog(AttemptId attempt, ByteString text) {
    send(taskLogs.addFragment(attempt, text, System.nanoTime()).toBuilder());
  }

  void sendHeartbeat(Heartbeat heartbeat) {
    send(WorkerMessage.newBuilder().setHeartbeat(heartbeat));
    if (leader != null && ++unansweredHeartbeats == MAX_UNANSWERED_HEARTBEATS) {
      threads.forEach(LockSupport::unpark);
    }
  }

  /** Makes the leader forget what it has told this worker. */
  void reconnect() {
    connections.forEach(MessageConnection::close);
  }

  void close() {
    closed = true;
    leader = null;
    connections.forEach(MessageConnection::close);
    connections.clear();
    threads.forEach(LockSupport::unpark);
  }

  private void maintainConnection(HostPort address, ClusterKeys keys) {
    long retryMillis = MIN_RETRY_MILLIS;
    String lastProblem = "";
    while (waitUntilLeaderIsNeeded()) {
      long startNanos = System.nanoTime();
      try (MessageConnection<CoordinatorMessage, WorkerMessage> connection =
          MessageConnection.connect(address, keys, CoordinatorMessage.parser(), CONNECT_TIMEOUT)) {
        try {
          register(connection, address);
          lastProblem = "";
          receiveMessages(connection);
        } finally {
          removeConnection(connection);
        }
      } catch (IOException e) {
        String problem = Objects.requireNonNullElse(e.getMessage(), "the connection was closed");
        if (!problem.equals(lastProblem) && !closed) {
          LOG.warn("Not registered with coordinator {}: {}", address, problem);
        }
        lastProblem = problem;
      }
      LockSupport.parkNanos(
          startNanos + TimeUnit.MILLISECONDS.toNanos(retryMillis) - System.nanoTime());
      retryMillis = Math.min(MAX_RETRY_MILLIS, retryMillis + retryMillis / 10);
    }
  }

  /** Returns false if the link was closed. */
  private boolean waitUntilLeaderIsNeeded() {
    while (!closed) {
      synchronized (lock) {
        if (leader == null || unansweredHeartbeats >= MAX_UNANSWERED_HEARTBEATS) {
          return true;
        }
      }
      LockSupport.park(this);
    }
    return false;
  }

  private void register(
      MessageConnection<CoordinatorMessage, WorkerMessage> connection, HostPort address)
      throws IOException {
    connection.setReceiveTimeout(RECEIVE_TIMEOUT);
    synchronized (lock) {
      if (closed) {
        throw new IOException("the worker is stopping");
      }
      sendRegistration(connection);
      connections.add(connection);
    }
    CoordinatorMessage reply = receiveMessage(connection);
    while (!reply.hasRegistered()) {
      reply = receiveMessage(connection);
    }
    if (!handler.joinCluster(reply.getRegistered().getClusterId())) {
      throw new IOException("it leads another cluster");
    }
    int epoch = reply.getRegistered().getEpoch();
    synchronized (lock) {
      if (epoch < leaderEpoch || !connections.contains(connection)) {
        throw new IOException(
            "its epoch is "
                + epoch
                + ", and a leader of epoch "
                + leaderEpoch
                + " has replaced it");
      }
      for (MessageConnection<CoordinatorMessage, WorkerMessage> other : List.copyOf(connections)) {
        if (!other.equals(connection)) {
          other.close();
          connections.remove(other);
        }
      }
      leader = connection;
      leaderEpoch = epoch;
      unansweredHeartbeats = 0;
      handler.handleMessage(reply);
      taskLogs.listMessages().forEach(connection::send);
    }
    LOG.info("Registered with coordinator {} in epoch {}", address, epoch);
  }

  /** Sends an inventory that is too large for one frame in parts, ahead of the registration. */
  private void sendRegistration(MessageConnection<CoordinatorMessage, WorkerMessage> connection)
      throws IOException {
    InventoryPart.Builder part = InventoryPart.newBuilder();
    long partBytes = 0;
    for (ByteString ended : handler.listFinishedAttempts()) {
      part.addFinished(ended);
      partBytes += ended.size();
      if (partBytes >= INVENTORY_PART_BYTES) {
        connection.sendBulk(WorkerMessage.newBuilder().setInventoryPart(part).build());
        part.clear();
        partBytes = 0;
      }
    }
    Register.Builder registration = handler.createRegistration().toBuilder();
    for (ByteString ended : part.getFinishedList()) {
      registration.addFinished(AttemptEnded.parseFrom(ended));
    }
    connection.send(WorkerMessage.newBuilder().setRegister(registration).build());
  }

  private void receiveMessages(MessageConnection<CoordinatorMessage, WorkerMessage> connection)
      throws IOException {
    while (true) {
      CoordinatorMessage message = receiveMessage(connection);
      synchronized (lock) {
        if (!connection.equals(leader)) {
          return;
        }
        unansweredHeartbeats = 0;
        taskLogs.removeSaved(System.nanoTime());
        handler.handleMessage(message);
      }
    }
  }

  private static CoordinatorMessage receiveMessage(
      MessageConnection<CoordinatorMessage, WorkerMessage> connection) throws IOException {
    CoordinatorMessage message = connection.receive();
    if (message.hasRefused()) {
      throw new IOException("it refused this worker: " + message.getRefused().getReason());
    }
    return message;
  }

  private void removeConnection(MessageConnection<CoordinatorMessage, WorkerMessage> connection) {
    synchronized (lock) {
      connections.remove(connection);
      if (connection.equals(leader)) {
        leader = null;
        threads.stream()
            .filter(thread -> !thread.equals(Thread.currentThread()))
            .forEach(LockSupport::unpark);
      }
    }
  }
}
