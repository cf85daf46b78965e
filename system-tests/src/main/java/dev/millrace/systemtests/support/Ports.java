package dev.millrace.systemtests.support;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Allocates listening ports below the kernel's ephemeral range, so that no outgoing connection
 * takes a node's port while that node is down.
 */
public final class Ports {
  private static final int FIRST_PORT = 11_000;
  private static final int PORT_COUNT = 21_000;
  private static final AtomicInteger nextOffset =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private Ports() {}

  public static int allocatePort() throws IOException {
    for (int i = 0; i < PORT_COUNT; i++) {
      int port = FIRST_PORT + nextOffset.getAndIncrement() % PORT_COUNT;
      if (isFree(port)) {
        return port;
      }
    }
    throw new IOException("No free port among the " + PORT_COUNT + " from " + FIRST_PORT);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
