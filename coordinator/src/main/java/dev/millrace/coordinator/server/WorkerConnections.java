package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.transport.MessageConnection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A leader's control connections. Its own thread wakes their senders, in command order, so that the
 * event loop makes no system call for each message. Thread-safe.
 */
final class WorkerConnections implements AutoCloseable {
  private final Map<Long, MessageConnection<WorkerMessage, CoordinatorMessage>> connections =
      new ConcurrentHashMap<>();
  private final ExecutorService dispatcher =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("message-dispatcher").factory());

  void addConnection(
      long connectionId, MessageConnection<WorkerMessage, CoordinatorMessage> connection) {
    connections.put(connectionId, connection);
  }

  void removeConnection(long connectionId) {
    connections.remove(connectionId);
  }

  /** Executes the {@link Command.Send} and {@link Command.Disconnect} among {@code commands}. */
  void dispatchCommands(List<Command> commands) {
    if (!commands.isEmpty()) {
      dispatcher.execute(() -> commands.forEach(this::executeCommand));
    }
  }

  @Override
  public void close() {
    dispatcher.shutdownNow();
    connections.values().forEach(MessageConnection::close);
  }

  private void executeCommand(Command command) {
    if (command instanceof Command.Send(long id, CoordinatorMessage message)) {
      Optional.ofNullable(connections.get(id)).ifPresent(connection -> connection.send(message));
    } else if (command instanceof Command.Disconnect(long id)) {
      Optional.ofNullable(connections.get(id)).ifPresent(MessageConnection::closeAfterSending);
    }
  }
}
