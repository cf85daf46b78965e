package dev.millrace.worker;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.ArtifactChunk;
import dev.millrace.protocol.message.ArtifactRequest;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptPhase;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.Ping;
import dev.millrace.protocol.message.Refused;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.Registered;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.security.ClusterKeys;
import dev.millrace.protocol.transport.MessageConnection;
import dev.millrace.protocol.transport.MessageServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * A scripted leader on a real socket. It answers registrations, heartbeats and downloads itself.
 */
final class FakeCoordinator implements AutoCloseable {
  private static final int CHUNK_BYTES = 100_000;

  final Map<String, byte[]> artifacts = new ConcurrentHashMap<>();
  volatile String clusterId = "cluster";
  volatile int epoch = 1;
  volatile boolean isLeader = true;
  volatile boolean isSuspended;
  volatile Ping ping = Ping.getDefaultInstance();

  private final MessageServer server;
  private final List<WorkerMessage> received = new ArrayList<>();
  private volatile MessageConnection<WorkerMessage, CoordinatorMessage> connection;

  FakeCoordinator(ClusterKeys keys) throws IOException {
    server =
        MessageServer.start(
            new HostPort("127.0.0.1", 0), keys, WorkerMessage.parser(), this::serveWorker);
  }

  String getAddress() {
    return "127.0.0.1:" + server.getPort();
  }

  void send(CoordinatorMessage.Builder message) {
    connection.send(message.build());
  }

  void disconnect() {
    connection.close();
  }

  /** Waits for a message that matches {@code predicate}, and removes it. */
  synchronized WorkerMessage takeMessage(Predicate<WorkerMessage> predicate)
      throws InterruptedException {
    while (!hasMessage(predicate)) {
      wait();
    }
    WorkerMessage message = received.stream().filter(predicate).findFirst().orElseThrow();
    received.remove(message);
    return message;
  }

  synchronized boolean hasMessage(Predicate<WorkerMessage> predicate) {
    return received.stream().anyMatch(predicate);
  }

  static boolean reportsOneFetchedMap(WorkerMessage message) {
    return message.getHeartbeat().getAttemptsList().stream()
        .anyMatch(progress -> progress.getFetchedMapCount() == 1);
  }

  Register takeRegistration() throws InterruptedException {
    return takeMessage(WorkerMessage::hasRegister).getRegister();
  }

  AttemptEnded takeEnd(AttemptId attempt) throws InterruptedException {
    return takeMessage(message -> message.getAttemptEnded().getAttempt().equals(attempt))
        .getAttemptEnded();
  }

  void waitForPhase(AttemptId attempt, AttemptPhase... phases) throws InterruptedException {
    takeMessage(
        message ->
            message.getHeartbeat().getAttemptsList().stream()
                .anyMatch(
                    progress ->
                        progress.getAttempt().equals(attempt)
                            && List.of(phases).contains(progress.getPhase())));
  }

  @Override
  public void close() {
    server.close();
  }

  private void serveWorker(MessageConnection<WorkerMessage, CoordinatorMessage> accepted)
      throws IOException {
    while (true) {
      WorkerMessage message = accepted.receive();
      if (isSuspended) {
        continue;
      }
      CoordinatorMessage.Builder reply = CoordinatorMessage.newBuilder();
      if (!isLeader) {
        accepted.send(reply.setRefused(Refused.newBuilder().setNotLeader(true)).build());
        continue;
      } else if (message.hasRegister()) {
        connection = accepted;
        send(
            reply.setRegistered(
                Registered.newBuilder()
                    .setClusterId(clusterId)
                    .setEpoch(epoch)
                    .setHeartbeatIntervalMillis(100)));
      } else if (message.hasHeartbeat()) {
        accepted.send(reply.setPing(ping).build());
      } else if (message.hasArtifactRequest()) {
        send(reply.setArtifactChunk(readChunk(message.getArtifactRequest())));
      }
      synchronized (this) {
        received.add(message);
        notifyAll();
      }
    }
  }

  private ArtifactChunk readChunk(ArtifactRequest request) {
    byte[] content = artifacts.get(request.getSha256());
    int offset = (int) request.getOffset();
    return ArtifactChunk.newBuilder()
        .setSha256(request.getSha256())
        .setOffset(offset)
        .setData(
            ByteString.copyFrom(content, offset, Math.min(CHUNK_BYTES, content.length - offset)))
        .build();
  }
}
