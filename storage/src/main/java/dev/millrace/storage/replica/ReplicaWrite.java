package dev.millrace.storage.replica;

import static dev.millrace.storage.replica.ChunkPool.CHUNK_BYTES;

import dev.millrace.storage.FileRange;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one block to one server, on its own thread. It sends from the window. Once it has fallen
 * behind the window, it copies the rest from a durable replica.
 *
 * <p>A <i>request</i> is all calls of the channel up to the next acknowledged sync. Its duration
 * excludes waits for data. Other threads hold the window's monitor when they call this object.
 */
final class ReplicaWrite {
  private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private interface ChannelCall {
    void run() throws IOException;
  }

  private final WriteContext context;
  private final WriteWindow window;
  private final BlockWrite block;
  private final ReplicaTarget target;

  // Guarded by window.
  private @Nullable Future<?> task;
  private @Nullable Throwable failure;
  private boolean durable;
  private long offset;
  private boolean inCall;
  private long callStartNanos;
  private long requestNanos;
  private long previousRequestNanos;

  // Only the sending thread uses these.
  private long unsyncedBytes;
  private boolean hasPendingSync;

  ReplicaWrite(WriteContext context, BlockWrite block, ReplicaTarget target) {
    this.context = context;
    this.block = block;
    this.target = target;
    window = context.window();
    offset = block.getStartOffset();
  }

  void start() {
    task = context.writer().runInBackground(this::writeReplica);
  }

  void cancel() {
    if (task != null && isRunning()) {
      failure = new IOException("the write was cancelled");
      task.cancel(true);
    }
  }

  String getServer() {
    return target.server();
  }

  /** Returns the offset in the file of the first byte that has not been sent. */
  long getOffset() {
    return offset;
  }

  boolean isDurable() {
    return durable;
  }

  boolean isRunning() {
    return !durable && failure == null;
  }

  @Nullable Throwable getFailure() {
    return failure;
  }

  /** Returns for how long the server has neither accepted nor acknowledged anything. */
  long getStallNanos(long nowNanos) {
    return inCall ? nowNanos - callStartNanos : 0;
  }

  /** Returns the duration of the running request, or of the previous one if that was longer. */
  long getLatencyNanos(long nowNanos) {
    return Math.max(previousRequestNanos, requestNanos + getStallNanos(nowNanos));
  }

  private void writeReplica() {
    try (ReplicaChannel channel = openChannel()) {
      byte[] chunk;
      while ((chunk = takeChunk(channel)) != null) {
        sendChunk(channel, chunk);
      }
      copyRemainder(channel);
      runTimed(channel::sendEnd);
      if (hasPendingSync) {
        awaitSync(channel);
      }
      awaitSync(channel);
      recordOutcome(null);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      recordOutcome(e); // The writer would otherwise wait without end.
    }
  }

  private void recordOutcome(@Nullable Throwable thrown) {
    synchronized (window) {
      if (isRunning()) {
        durable = thrown == null;
        failure = thrown;
        if (thrown != null) {
          context.writer().avoidedServers.addServer(getServer(), System.nanoTime());
        }
        window.notifyAll();
      }
    }
  }

  private ReplicaChannel openChannel() throws IOException {
    startCall();
    try {
      return target.connector().openChannel();
    } finally {
      endCall();
    }
  }

  /** Returns null at the end of the block, and if the window no longer holds the next chunk. */
  private byte @Nullable [] takeChunk(ReplicaChannel channel)
      throws IOException, InterruptedException {
    waitUntil(() -> offset < window.getEndOffset() || offset == block.getEndOffset(), channel);
    synchronized (window) {
      return offset == block.getEndOffset() ? null : window.acquireChunk(offset);
    }
  }

  private void copyRemainder(ReplicaChannel channel) throws IOException, InterruptedException {
    waitUntil(
        () -> offset == block.getEndOffset() || !block.listDurableServers().isEmpty(), channel);
    FileRange remainder;
    Set<String> sources;
    synchronized (window) {
      remainder = new FileRange(offset, block.getEndOffset() - offset);
      sources = block.listDurableServers();
    }
    if (remainder.length() == 0) {
      return;
    }
    try (InputStream input = context.file().openStoredRange(remainder, sources)) {
      for (long remaining = remainder.length(); remaining > 0; remaining -= CHUNK_BYTES) {
        byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, remaining)];
        if (input.readNBytes(chunk, 0, chunk.length) < chunk.length) {
          throw new EOFException("a replica ended before offset " + remainder.getEnd());
        }
        sendChunk(channel, chunk);
      }
    }
  }

  /** Awaits each sync one interval later, so that the link and the disk work at the same time. */
  private void sendChunk(ReplicaChannel channel, byte[] chunk) throws IOException {
    unsyncedBytes += chunk.length;
    boolean sync;
    synchronized (window) {
      sync =
          unsyncedBytes >= context.writer().syncIntervalBytes
              && offset + chunk.length < block.getEndOffset();
    }
    runTimed(() -> channel.sendChunk(chunk, sync));
    context.meter().writes.addBytes(target.host(), chunk.length);
    synchronized (window) {
      offset += chunk.length;
      window.releaseChunk(chunk);
      window.notifyAll();
    }
    if (sync) {
      if (hasPendingSync) {
        awaitSync(channel);
      }
      hasPendingSync = true;
      unsyncedBytes = 0;
    }
  }

  private void awaitSync(ReplicaChannel channel) throws IOException {
    runTimed(channel::awaitSync);
    synchronized (window) {
      context.writer().history.recordRequest(requestNanos, System.nanoTime());
      previousRequestNanos = requestNanos;
      requestNanos = 0;
    }
  }

  /** Evaluates {@code condition} under the monitor, and sends heartbeats while it is false. */
  private void waitUntil(BooleanSupplier condition, ReplicaChannel channel)
      throws IOException, InterruptedException {
    while (true) {
      long deadlineNanos = System.nanoTime() + HEARTBEAT_NANOS;
      synchronized (window) {
        do {
          if (condition.getAsBoolean()) {
            return;
          }
          TimeUnit.NANOSECONDS.timedWait(window, deadlineNanos - System.nanoTime());
        } while (deadlineNanos - System.nanoTime() > 0);
      }
      runTimed(channel::sendHeartbeat);
    }
  }

  private void runTimed(ChannelCall call) throws IOException {
    startCall();
    try {
      call.run();
    } finally {
      endCall();
    }
  }

  private void startCall() {
    context.meter().writes.startRequest(target.host());
    synchronized (window) {
      inCall = true;
      callStartNanos = System.nanoTime();
    }
  }

  private void endCall() {
    context.meter().writes.endRequest(target.host());
    synchronized (window) {
      inCall = false;
      requestNanos += System.nanoTime() - callStartNanos;
    }
  }
}
