package dev.millrace.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects free loopback ports below the ephemeral range, so that no outgoing connection takes the
 * port of a node while that node is down.
 */
final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_TRIES = 1_000;

  private final Set<Integer> reservedPorts;

  PortAllocator(Set<Integer> reservedPorts) {
    this.reservedPorts = new HashSet<>(reservedPorts);
  }

  int allocatePort() throws IOException {
    for (int tryCount = 0; tryCount < MAX_TRIES; tryCount++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      if (reservedPorts.add(port) && isFree(port)) {
        return port;
      }
    }
    throw new IOException("no free port from " + FIRST_PORT + " to " + END_PORT);
  }

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(ClusterSpec.HOST))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
