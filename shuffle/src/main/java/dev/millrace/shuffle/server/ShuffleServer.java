package dev.millrace.shuffle.server;

import dev.millrace.protocol.config.HostPort;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.FetchRequest;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.OutputLost;
import dev.millrace.protocol.message.RelayRequest;
import dev.millrace.protocol.message.SignedRequest;
import dev.millrace.protocol.message.TransferKind;
import dev.millrace.protocol.message.TransferTotal;
import dev.millrace.protocol.transport.Closeables;
import dev.millrace.protocol.transport.Frames;
import dev.millrace.shuffle.disk.ChunkLoader;
import dev.millrace.shuffle.transport.RelayCipher;
import dev.millrace.shuffle.transport.ShuffleKeys;
import dev.millrace.shuffle.transport.ShuffleLimits;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts reducers' connections, authenticates each request and answers it. Thread-safe. */
public final class ShuffleServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShuffleServer.class);

  private static final int BACKLOG = 4096;
  private static final int MAX_MERGE_MEMORY_BYTES = 192 << 20;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  /** Answers an authenticated peer. It may block. */
  @FunctionalInterface
  public interface RelayHandler {
    CoordinatorMessage answerRequest(JobKey job, RelayRequest request);
  }

  private static final class Connection {
    final SocketChannel channel;
    volatile long lastProgressNanos = System.nanoTime();

    Connection(SocketChannel channel) {
      this.channel = channel;
    }

    void recordProgress() {
      lastProgressNanos = System.nanoTime();
    }
  }

  private final ServerSocketChannel serverChannel;
  private final String workerId;
  private final Predicate<Path> isOnFailedDisk;
  private final Predicate<Path> isOnHungDisk;
  private final MergeExecutor mergeThreads;
  private final ChunkLoader chunkLoader = new ChunkLoader();
  private final Map<JobKey, FetchHandler> jobs = new ConcurrentHashMap<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Queue<byte[]> freeBuffers = new ArrayBlockingQueue<>(32);

  private ShuffleServer(
      ServerSocketChannel serverChannel,
      String workerId,
      int mergeThreadCount,
      Predicate<Path> isOnFailedDisk,
      Predicate<Path> isOnHungDisk) {
    this.isOnHungDisk = isOnHungDisk;
    this.isOnFailedDisk = isOnFailedDisk;
    this.serverChannel = serverChannel;
    this.workerId = workerId;
    mergeThreads = new MergeExecutor(mergeThreadCount, MAX_MERGE_MEMORY_BYTES);
  }

  /**
   * Binds {@code address}. All jobs together run at most {@code mergeThreadCount} merges at once.
   */
  public static ShuffleServer bind(
      HostPort address,
      String workerId,
      int mergeThreadCount,
      Predicate<Path> isOnFailedDisk,
      Predicate<Path> isOnHungDisk)
      throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      channel.socket().bind(address.resolveAddress(), BACKLOG);
      if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
        // Connections inherit this, so the response carries the request's acknowledgement.
        channel.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
      }
    } catch (IOException e) {
      Closeables.closeQuietly(channel);
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    return new ShuffleServer(channel, workerId, mergeThreadCount, isOnFailedDisk, isOnHungDisk);
  }

  /** Call once recovered outputs have been added: a request for any other reports it as lost. */
  public void startAccepting(RelayHandler relay) {
    Thread.ofPlatform().daemon().name("shuffle-acceptor").start(() -> acceptConnections(relay));
  }

  public int getPort() {
    return serverChannel.socket().getLocalPort();
  }

  /** Returns what requests have read from the disks, if anything. */
  public List<TransferTotal> listDiskReads() {
    long busyNanos = chunkLoader.getBusyNanos();
    return busyNanos == 0
        ? List.of()
        : List.of(
            TransferTotal.newBuilder()
                .setKind(TransferKind.SHUFFLE_READ)
                .setByteCount(chunkLoader.getLoadedBytes())
                .setWaitNanos(busyNanos)
                .build());
  }

  /** Starts serving a job. {@code lossListener} learns of requested outputs that are unusable. */
  public JobOutputs addJob(
      DefineJob definition,
      ShuffleKeys keys,
      StorageReplicas.Access storage,
      Consumer<OutputLost> lossListener) {
    return jobs.computeIfAbsent(
            definition.getJob(),
            _ ->
                new FetchHandler(
                    definition,
                    keys,
                    new JobOutputs(
                        definition, keys.getEncoding(), mergeThreads, storage, lossListener),
                    new RequestedRanges(),
                    chunkLoader,
                    isOnFailedDisk,
                    isOnHungDisk))
        .outputs();
  }

  /** Stops serving {@code job}. */
  public void removeJob(JobKey job) {
    FetchHandler handler = jobs.remove(job);
    if (handler != null) {
      handler.outputs().close();
    }
  }

  /** Closes the connections of peers that have stopped or vanished. Called periodically. */
  public void closeIdleConnections() {
    long cutoffNanos = System.nanoTime() - ShuffleLimits.SERVER_IDLE_TIMEOUT.toNanos();
    for (Connection connection : connections) {
      if (connection.lastProgressNanos - cutoffNanos < 0) {
        closeConnection(connection);
      }
    }
  }

  @Override
  public void close() {
    Closeables.closeQuietly(serverChannel);
    connections.forEach(this::closeConnection);
    jobs.keySet().forEach(this::removeJob);
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection);
    Closeables.closeQuietly(connection.channel);
  }

  private void acceptConnections(RelayHandler relay) {
    while (serverChannel.isOpen()) {
      try {
        Connection connection = new Connection(serverChannel.accept());
        if (connections.size() >= ShuffleLimits.MAX_SERVER_CONNECTIONS) {
          connections.stream()
              .min(Comparator.comparingLong(candidate -> candidate.lastProgressNanos))
              .ifPresent(this::closeConnection);
        }
        connections.add(connection);
        Thread.startVirtualThread(() -> serveConnection(connection, relay));
      } catch (IOException e) {
        if (serverChannel.isOpen()) {
          LOG.warn("Cannot accept a shuffle connection: {}", e.toString());
          LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
        }
      }
    }
  }

  private void serveConnection(Connection connection, RelayHandler relay) {
    try {
      connection.channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(connection.channel), 512));
      boolean accepted = true;
      while (accepted && serverChannel.isOpen()) {
        SignedRequest request =
            Frames.readFrame(input, SignedRequest.parser(), ShuffleLimits.MAX_REQUEST_BYTES);
        byte[] buffer = freeBuffers.poll();
        if (buffer == null) {
          buffer = new byte[ResponseWriter.BUFFER_BYTES];
        }
        ResponseWriter response =
            new ResponseWriter(connection.channel, buffer, connection::recordProgress);
        accepted = answerRequest(request, relay, response);
        response.flush();
        freeBuffers.offer(buffer);
      }
    } catch (IOException e) {
      LOG.trace("A shuffle connection ended", e); // The reducer reports failures that matter.
    } finally {
      closeConnection(connection);
    }
  }

  /** Returns whether the request was accepted. */
  private boolean answerRequest(SignedRequest signed, RelayHandler relay, ResponseWriter response)
      throws IOException {
    FetchHandler job = jobs.get(signed.getJob());
    if (job != null && !signed.getRelayRequest().isEmpty()) {
      RelayCipher cipher = job.keys().getRelayCipher();
      byte[] sealed = signed.getRelayRequest().toByteArray();
      RelayRequest request = RelayRequest.parseFrom(cipher.decryptMessage(sealed, new byte[0]));
      byte[] reply = cipher.encryptMessage(relay.answerRequest(signed.getJob(), request), sealed);
      response.writeHeader("");
      response.writeSegment(reply);
      return true;
    }
    if (job == null || !job.keys().hasValidSignature(signed)) {
      response.writeHeader("unknown job or invalid credential");
      return false;
    }
    FetchRequest request = FetchRequest.parseFrom(signed.getBody());
    Optional<String> refusal =
        request.getSourceWorkerId().equals(workerId)
            ? job.findRefusal(request)
            : Optional.of("another worker now listens at this address");
    response.writeHeader(refusal.orElse(""));
    if (refusal.isEmpty()) {
      job.writeSegments(request, response);
    }
    return refusal.isEmpty();
  }
}
