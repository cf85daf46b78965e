package dev.millrace.protocol.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.security.ClusterKeys;
import java.io.EOFException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts and authenticates connections, and runs a handler for each on its own virtual thread. */
public final class MessageServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MessageServer.class);
  private static final int BACKLOG = 4096;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 30_000;
  private static final long ACCEPT_RETRY_NANOS = 100_000_000;
  private static final long WARNING_INTERVAL_NANOS = 5_000_000_000L;

  /** Serves one connection, which is closed when the handler returns or throws. */
  @FunctionalInterface
  public interface Handler<I, O extends MessageLite> {
    void handleConnection(MessageConnection<I, O> connection) throws IOException;
  }

  private final ServerSocket serverSocket;
  private final Handshake handshake;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  private MessageServer(ServerSocket serverSocket, ClusterKeys keys) {
    this.serverSocket = serverSocket;
    handshake = new Handshake(keys, Handshake.PROTOCOL_VERSION);
  }

  /** Binds {@code address}, whose port may be 0, and starts accepting. */
  public static <I, O extends MessageLite> MessageServer start(
      HostPort address, ClusterKeys keys, Parser<I> parser, Handler<I, O> handler)
      throws IOException {
    ServerSocket serverSocket = new ServerSocket();
    try {
      serverSocket.setReuseAddress(true);
      serverSocket.bind(address.resolveAddress(), BACKLOG);
      if (!serverSocket.getInetAddress().isLoopbackAddress()) {
        keys.getServerTlsContext(); // Reports a missing key store now, not at the first connection.
      }
    } catch (IOException e) {
      Closeables.closeQuietly(serverSocket);
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    MessageServer server = new MessageServer(serverSocket, keys);
    Thread.ofPlatform()
        .daemon()
        .name("message-acceptor")
        .start(() -> server.acceptConnections(parser, handler));
    return server;
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Stops accepting and closes every connection. */
  @Override
  public void close() {
    Closeables.closeQuietly(serverSocket);
    sockets.forEach(Closeables::closeQuietly);
  }

  private <I, O extends MessageLite> void acceptConnections(
      Parser<I> parser, Handler<I, O> handler) {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        Thread.ofVirtual()
            .name("message-receiver")
            .start(() -> serveSocket(socket, parser, handler));
      } catch (IOException e) {
        if (!serverSocket.isClosed()) {
          LOG.warn("Cannot accept a connection on port {}: {}", getPort(), e.toString());
          LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
        }
      }
    }
  }

  private <I, O extends MessageLite> void serveSocket(
      Socket socket, Parser<I> parser, Handler<I, O> handler) {
    sockets.add(socket);
    try (socket) {
      if (serverSocket.isClosed()) {
        return;
      }
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      Socket transport =
          handshake.authenticateAsServer(socket, !socket.getInetAddress().isLoopbackAddress());
      try (MessageConnection<I, O> connection =
          new MessageConnection<>(socket, transport, parser)) {
        handler.handleConnection(connection);
      }
    } catch (EOFException | SocketException e) {
      LOG.debug("The connection from {} was closed", socket.getRemoteSocketAddress(), e);
    } catch (IOException e) {
      // A refused worker connects again several times a second.
      long nowNanos = System.nanoTime();
      long dueNanos = nextWarningNanos.get();
      if (nowNanos - dueNanos >= 0
          && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL_NANOS)) {
        LOG.warn("Disconnecting {}: {}", socket.getRemoteSocketAddress(), e.getMessage());
      }
    } finally {
      sockets.remove(socket);
    }
  }
}
