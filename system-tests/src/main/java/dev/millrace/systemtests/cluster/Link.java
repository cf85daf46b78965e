package dev.millrace.systemtests.cluster;

import dev.millrace.systemtests.support.Gates;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP proxy to a local server that can partition, slow, reset and corrupt its connections. */
public final class Link implements AutoCloseable {
  public enum Direction {
    TO_SERVER,
    TO_CLIENT
  }

  /**
   * A response in flight: {@code deliveredBytes} of this connection have reached the client, and
   * the link holds the rest of the same write.
   */
  public record Transfer(String workerId, long deliveredBytes) {}

  private static final int BUFFER_BYTES = 32 * 1024;
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMillis(100);
  private static final int BACKLOG = 1024;
  private static final long BURST_NANOS = 10_000_000;
  private static final Duration PARTITION_POLL_INTERVAL = Duration.ofMillis(20);

  private final String workerId;
  private final InetSocketAddress serverAddress;
  private final Gates<Transfer> gates;
  private final Random random;
  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextSendNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong impairedChunkCount = new AtomicLong();
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private volatile double resetProbability;
  private volatile double corruptionProbability;

  Link(String workerId, InetSocketAddress serverAddress, Gates<Transfer> gates, long seed)
      throws IOException {
    this.workerId = workerId;
    this.serverAddress = serverAddress;
    this.gates = gates;
    random = new Random(seed);
    listener = new ServerSocket(0, BACKLOG, serverAddress.getAddress());
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Withholds data and connection closure in {@code direction}, as a partition does under TCP. */
  public void blockDirection(Direction direction) {
    blockedDirections.add(direction);
  }

  /** Limits the responses of all connections together. */
  public void setBytesPerSecond(long limit) {
    bytesPerSecond = limit;
  }

  /** Closes a connection in the middle of a chunk, with this probability for each chunk. */
  public void setResetProbability(double probability) {
    resetProbability = probability;
  }

  /** Flips one bit of a response chunk, with this probability for each chunk. */
  public void setCorruptionProbability(double probability) {
    corruptionProbability = probability;
  }

  /** Returns how many chunks have been withheld, delayed, cut or corrupted. */
  public long getImpairedChunkCount() {
    return impairedChunkCount.get();
  }

  public void removeImpairments() {
    blockedDirections.clear();
    bytesPerSecond = Long.MAX_VALUE;
    nextSendNanos.set(System.nanoTime());
    resetProbability = 0;
    corruptionProbability = 0;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        IdleConnections.addConnection(client);
        Thread.startVirtualThread(() -> serveConnection(client));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void serveConnection(Socket client) {
    Socket server = new Socket();
    sockets.add(client);
    sockets.add(server);
    try (client;
        server) {
      server.connect(serverAddress);
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> forwardStream(client, server, Direction.TO_SERVER));
      forwardStream(server, client, Direction.TO_CLIENT);
    } catch (IOException _) {
      // The server is down, and the client sees its connection close.
    } finally {
      IdleConnections.removeConnection(client);
      sockets.remove(client);
      sockets.remove(server);
    }
  }

  private void forwardStream(Socket source, Socket destination, Direction direction) {
    try (destination) {
      try {
        copyChunks(source, destination, direction);
      } finally {
        waitWhileBlocked(direction);
      }
    } catch (IOException | InterruptedException _) {
      // One side closed the connection; closing the destination tells the other.
    }
  }

  private void copyChunks(Socket source, Socket destination, Direction direction)
      throws IOException, InterruptedException {
    InputStream input = source.getInputStream();
    OutputStream output = destination.getOutputStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    long deliveredBytes = 0;
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      IdleConnections.markUsed(direction == Direction.TO_SERVER ? source : destination);
      waitWhileBlocked(direction);
      if (direction == Direction.TO_CLIENT) {
        waitForBandwidth(length);
        if (drawImpairment(corruptionProbability)) {
          buffer[random.nextInt(length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
      }
      int headLength = length / 2;
      output.write(buffer, 0, headLength);
      if (direction == Direction.TO_CLIENT) {
        for (var gate :
            gates.registerArrival(new Transfer(workerId, deliveredBytes + headLength))) {
          // Single bytes keep the held fetch from timing out before the fault begins.
          while (!gate.awaitOpen(KEEP_ALIVE_INTERVAL)) {
            if (headLength + 1 < length) {
              output.write(buffer[headLength++]);
            }
          }
        }
        waitWhileBlocked(direction);
      }
      if (drawImpairment(resetProbability)) {
        return;
      }
      output.write(buffer, headLength, length - headLength);
      deliveredBytes += length;
    }
  }

  private boolean drawImpairment(double probability) {
    boolean impaired = probability > 0 && random.nextDouble() < probability;
    if (impaired) {
      impairedChunkCount.incrementAndGet();
    }
    return impaired;
  }

  private void waitWhileBlocked(Direction direction) throws InterruptedException {
    if (blockedDirections.contains(direction)) {
      impairedChunkCount.incrementAndGet();
    }
    while (blockedDirections.contains(direction)) {
      Thread.sleep(PARTITION_POLL_INTERVAL);
    }
  }

  private void waitForBandwidth(int byteCount) throws InterruptedException {
    long limit = bytesPerSecond;
    if (limit == Long.MAX_VALUE) {
      return;
    }
    impairedChunkCount.incrementAndGet();
    long earliestNanos = System.nanoTime() - BURST_NANOS;
    long costNanos = byteCount * 1_000_000_000L / limit;
    long sendNanos = nextSendNanos.updateAndGet(next -> Math.max(next, earliestNanos) + costNanos);
    while (bytesPerSecond != Long.MAX_VALUE && sendNanos - System.nanoTime() > 0) {
      Thread.sleep(Duration.ofNanos(Math.min(sendNanos - System.nanoTime(), 10 * BURST_NANOS)));
    }
  }

  /** Closes every connection and discards the data in flight. */
  void resetConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resetConnections();
    removeImpairments();
  }
}
