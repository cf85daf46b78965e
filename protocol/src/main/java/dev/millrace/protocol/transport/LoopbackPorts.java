package dev.millrace.protocol.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects free loopback ports below the ephemeral range, so that no outgoing connection takes the
 * port of a node while that node is down. A process never gets one port twice. Thread-safe.
 */
public final class LoopbackPorts {
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_TRIES = 1_000;
  private static final Set<Integer> triedPorts = ConcurrentHashMap.newKeySet();

  private LoopbackPorts() {}

  /** Excludes the ports of nodes that may be down. */
  public static void reservePorts(Set<Integer> ports) {
    triedPorts.addAll(ports);
  }

  public static int allocatePort() throws IOException {
    for (int tryCount = 0; tryCount < MAX_TRIES; tryCount++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      if (triedPorts.add(port) && isFree(port)) {
        return port;
      }
    }
    throw new IOException("no free port from " + FIRST_PORT + " to " + END_PORT);
  }

  public static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
