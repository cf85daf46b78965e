package dev.millrace.systemtests.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps all links together below this process's descriptor limit, by closing the least recently
 * used connection. Workers pool their connections, so W workers leave up to W x W idle ones.
 */
final class IdleConnections {
  /** A connection takes two descriptors, and a fifth of the limit is left for other uses. */
  private static final long MAX_CONNECTION_COUNT =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount()
          / 5
          * 2;

  private static final SequencedSet<Socket> clientSockets = new LinkedHashSet<>();

  private IdleConnections() {}

  static synchronized void addConnection(Socket client) throws IOException {
    clientSockets.addLast(client);
    if (clientSockets.size() > MAX_CONNECTION_COUNT) {
      clientSockets.removeFirst().close();
    }
  }

  static synchronized void markUsed(Socket client) {
    if (clientSockets.contains(client)) {
      clientSockets.addLast(client);
    }
  }

  static synchronized void removeConnection(Socket client) {
    clientSockets.remove(client);
  }
}
