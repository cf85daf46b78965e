package dev.millrace.worker.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.Heartbeat;
import dev.millrace.protocol.message.InventoryPart;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.WorkerMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which connection is the leader's. While the leader is silent the other coordinators are tried
 * too, and its connection stays open until one of them accepts the worker.
 */
final class LeaderLink {
  private static final int MAX_UNANSWERED_HEARTBEATS = 5;

  /** A leader holds this much of every worker, parsed, before it applies its budget. */
  private static final int INVENTORY_PART_BYTES = 16 << 10;

  private final EventTime time;
  private final UnsavedTaskLogs taskLogs = new UnsavedTaskLogs();

  /**
   * Each connection that has sent Register gets all later messages, as any may become the leader's.
   */
  private final List<Connection> connections = new ArrayList<>();

  /** Those whose registration lacks the effect of a later command of the leader. */
  private final Set<Connection> outdatedConnections = new HashSet<>();

  private @Nullable Connection leader;
  private int leaderEpoch;
  private int unansweredHeartbeats;

  LeaderLink(EventTime time) {
    this.time = time;
  }

  /** Sends {@code message}, or drops it if there is no connection. */
  void send(WorkerMessage.Builder message) {
    WorkerMessage built = message.build();
    for (Connection connection : connections) {
      connection.send(built);
    }
  }

  /** Sends task output now, and again after a failover. */
  void sendTaskLog(AttemptId attempt, ByteString text) {
    send(taskLogs.addFragment(attempt, text, time.getNanos()).toBuilder());
  }

  void sendHeartbeat(Heartbeat heartbeat) {
    send(WorkerMessage.newBuilder().setHeartbeat(heartbeat));
    if (leader != null) {
      unansweredHeartbeats++;
    }
  }

  boolean isLeaderNeeded() {
    return leader == null || unansweredHeartbeats >= MAX_UNANSWERED_HEARTBEATS;
  }

  /** Makes the leader forget what it has told this worker. */
  void reconnect() {
    connections.forEach(Connection::close);
  }

  void close() {
    leader = null;
    connections.forEach(Connection::close);
    connections.clear();
  }

  /** Sends a large inventory in parts, ahead of the registration. */
  void addConnection(
      Connection connection, Register.Builder registration, List<ByteString> finishedAttempts) {
    InventoryPart.Builder part = InventoryPart.newBuilder();
    long partBytes = 0;
    for (ByteString ended : finishedAttempts) {
      part.addFinished(ended);
      partBytes += ended.size();
      if (partBytes >= INVENTORY_PART_BYTES) {
        connection.sendBulk(WorkerMessage.newBuilder().setInventoryPart(part).build());
        part.clear();
        partBytes = 0;
      }
    }
    try {
      for (ByteString ended : part.getFinishedList()) {
        registration.addFinished(AttemptEnded.parseFrom(ended));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("finishedAttempts has an invalid AttemptEnded", e);
    }
    connection.send(WorkerMessage.newBuilder().setRegister(registration).build());
    connections.add(connection);
  }

  /**
   * Returns false if another leader has replaced the one of {@code connection}, or if the worker
   * must register with it again.
   */
  boolean acceptLeader(Connection connection, int epoch) {
    if (epoch < leaderEpoch || !connections.remove(connection)) {
      return false;
    }
    connections.forEach(Connection::close);
    connections.clear();
    leaderEpoch = epoch;
    if (outdatedConnections.remove(connection)) {
      leader = null;
      return false;
    }
    connections.add(connection);
    leader = connection;
    unansweredHeartbeats = 0;
    taskLogs.listMessages().forEach(connection::send);
    return true;
  }

  /** Returns whether a message that arrived on {@code connection} is from the leader. */
  boolean acceptMessage(Connection connection) {
    if (!connection.equals(leader)) {
      return false;
    }
    unansweredHeartbeats = 0;
    taskLogs.removeSaved(time.getNanos());
    return true;
  }

  /** Must precede each command of the leader, whose effect no message reports to the others. */
  void invalidateOtherRegistrations() {
    for (Connection connection : connections) {
      if (!connection.equals(leader)) {
        outdatedConnections.add(connection);
      }
    }
  }

  void removeConnection(Connection connection) {
    outdatedConnections.remove(connection);
    connections.remove(connection);
    if (connection.equals(leader)) {
      leader = null;
    }
  }
}
