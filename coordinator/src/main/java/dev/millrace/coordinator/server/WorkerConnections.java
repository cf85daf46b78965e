package dev.millrace.coordinator.server;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.protocol.transport.MessageConnection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A leader's control connections. Its own thread wakes their senders, so that the event loop makes
 * no system call for each message. Thread-safe.
 *
 * <p>Each connection sends in command order. The senders of a location broadcast are woken at a
 * bounded rate, so that assignments on other connections do not wait behind thousands of them.
 */
final class WorkerConnections implements AutoCloseable {
  private static final int DEFERRED_FLUSHES_PER_MILLI = 32;

  private final Map<Long, MessageConnection<WorkerMessage, CoordinatorMessage>> connections =
      new ConcurrentHashMap<>();

  /** Discards the commands that the event loop emits after {@link #close}. */
  private final ScheduledExecutorService dispatcher =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("message-dispatcher").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Used by the dispatcher's thread. While it is not empty, a flush is scheduled. */
  private final SequencedSet<MessageConnection<WorkerMessage, CoordinatorMessage>> deferredFlushes =
      new LinkedHashSet<>();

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
      Optional.ofNullable(connections.get(id))
          .ifPresent(connection -> sendMessage(connection, message));
    } else if (command instanceof Command.Disconnect(long id)) {
      Optional.ofNullable(connections.get(id)).ifPresent(MessageConnection::closeAfterSending);
    }
  }

  private void sendMessage(
      MessageConnection<WorkerMessage, CoordinatorMessage> connection, CoordinatorMessage message) {
    if (!message.hasLocationDelta() && !message.hasLocationHint()) {
      connection.send(message);
      return;
    }
    connection.queueMessage(message);
    if (deferredFlushes.isEmpty()) {
      dispatcher.execute(this::flushDeferredConnections);
    }
    deferredFlushes.add(connection);
  }

  private void flushDeferredConnections() {
    for (int count = 0; count < DEFERRED_FLUSHES_PER_MILLI && !deferredFlushes.isEmpty(); count++) {
      deferredFlushes.removeFirst().flush();
    }
    if (!deferredFlushes.isEmpty()) {
      var _ = dispatcher.schedule(this::flushDeferredConnections, 1, TimeUnit.MILLISECONDS);
    }
  }
}
