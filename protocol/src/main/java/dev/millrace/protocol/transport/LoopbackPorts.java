package dev.millrace.protocol.transport;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects free loopback ports below the ephemeral range, so that no outgoing connection takes the
 * port of a node while that node is down. A process never gets one port twice. Thread-safe.
 *
 * <p>A process reserves each port that it allocates until it exits, by binding the UDP port with
 * the same number. Thus no other process allocates the port before its node has bound it.
 */
public final class LoopbackPorts {
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_TRIES = 1_000;
  private static final Set<Integer> triedPorts = ConcurrentHashMap.newKeySet();

  /** Keeps the sockets reachable, because the JVM closes an unreachable one. */
  private static final Set<DatagramSocket> reservations = ConcurrentHashMap.newKeySet();

  private LoopbackPorts() {}

  /** Excludes the ports of nodes that may be down. */
  public static void reservePorts(Set<Integer> ports) {
    triedPorts.addAll(ports);
  }

  public static int allocatePort() throws IOException {
    for (int tryCount = 0; tryCount < MAX_TRIES; tryCount++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      if (triedPorts.add(port) && isFree(port) && tryReservePort(port)) {
        return port;
      }
    }
    throw new IOException("no free port from " + FIRST_PORT + " to " + END_PORT);
  }

  private static boolean tryReservePort(int port) {
    try {
      return reservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (SocketException _) {
      return false;
    }
  }

  public static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
