package dev.millrace.worker.shuffle.client;

import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.transport.Closeables;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An executor's idle shuffle connections: at most one for each source. Thread-safe. */
public final class ConnectionPool implements AutoCloseable {
  // Every reducer visits every source, so replacing old connections by new ones would gain nothing.
  private static final int MAX_IDLE_CONNECTIONS = 128;

  private record IdleConnection(Socket socket, long idleSinceNanos) {}

  private final Map<ShuffleSource, IdleConnection> connections = new HashMap<>();

  synchronized @Nullable Socket takeConnection(ShuffleSource source) {
    IdleConnection connection = connections.remove(source);
    return connection == null ? null : connection.socket();
  }

  synchronized void returnConnection(ShuffleSource source, Socket socket) {
    if (connections.size() >= MAX_IDLE_CONNECTIONS
        || connections.putIfAbsent(source, new IdleConnection(socket, System.nanoTime())) != null) {
      Closeables.closeQuietly(socket);
    }
  }

  /** Closes the connections that have been idle for at least {@code timeout}. */
  public synchronized void closeIdleConnections(Duration timeout) {
    long nowNanos = System.nanoTime();
    for (Iterator<IdleConnection> iterator = connections.values().iterator();
        iterator.hasNext(); ) {
      IdleConnection connection = iterator.next();
      if (nowNanos - connection.idleSinceNanos() >= timeout.toNanos()) {
        Closeables.closeQuietly(connection.socket());
        iterator.remove();
      }
    }
  }

  @Override
  public void close() {
    closeIdleConnections(Duration.ZERO);
  }
}
