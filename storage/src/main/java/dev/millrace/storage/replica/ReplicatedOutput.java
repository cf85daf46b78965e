package dev.millrace.storage.replica;

import static dev.millrace.storage.replica.ChunkPool.CHUNK_BYTES;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.TransferMeter;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into chunks and blocks, and sends each block to all of its servers in parallel. The
 * next block starts while the previous one is being synced. Whenever the caller waits, its thread
 * replaces failed and slow replicas. An interrupt, or {@link #close} by any thread, ends that wait.
 */
final class ReplicatedOutput extends StorageOutput {
  /** HDFS allocates a block only after all but the latest one have a finished replica. */
  private static final int MAX_OPEN_BLOCK_COUNT = 2;

  private static final int MAX_TO_MIN_WINDOW_RATIO = 8;
  private static final long SLOW_CHECK_MILLIS = 20;

  private final WriteContext context;
  private final NewFile file;
  private final WriteWindow window;

  // Guarded by window.
  private final Deque<BlockWrite> openBlocks = new ArrayDeque<>();
  private final List<ReplicaWrite> stalledReplicas = new ArrayList<>();
  private boolean closed;

  // Only the caller uses these.
  private byte[] chunk = new byte[0];
  private int chunkLength;
  private long chunkOffset;
  private @Nullable StorageException failure;

  ReplicatedOutput(ReplicaWriter writer, NewFile file, TransferMeter meter) {
    this.file = file;
    window = new WriteWindow(writer);
    context = new WriteContext(writer, file, window, meter);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws StorageException {
    verifyNotFailed();
    for (int end = offset + length; offset < end; ) {
      if (chunkLength == 0) {
        long remainingBytes = file.getBlockBytes() - chunkOffset % file.getBlockBytes();
        chunk =
            remainingBytes < CHUNK_BYTES
                ? new byte[(int) remainingBytes]
                : context.writer().chunks.allocateChunk(CHUNK_BYTES);
      }
      int count = Math.min(end - offset, chunk.length - chunkLength);
      System.arraycopy(bytes, offset, chunk, chunkLength, count);
      offset += count;
      chunkLength += count;
      if (chunkLength == chunk.length) {
        submitChunk();
      }
    }
  }

  @Override
  public void finish() throws StorageException {
    verifyNotFailed();
    if (chunkLength > 0) {
      chunk = Arrays.copyOf(chunk, chunkLength);
      submitChunk();
    }
    synchronized (window) {
      if (!openBlocks.isEmpty()) {
        openBlocks.getLast().setEndOffset(chunkOffset);
        window.notifyAll();
      }
    }
    waitUntil(() -> tryShrinkWindow(getMinWindowBytes()) && openBlocks.isEmpty());
    file.completeFile(chunkOffset);
    synchronized (window) {
      stalledReplicas.clear(); // They may still complete their blocks' replication.
    }
    close();
  }

  @Override
  public void close() {
    synchronized (window) {
      closed = true;
      openBlocks.forEach(BlockWrite::cancel);
      stalledReplicas.forEach(ReplicaWrite::cancel);
      window.removeAllChunks();
      window.notifyAll();
    }
    file.close();
  }

  private void submitChunk() throws StorageException {
    try {
      if (chunkOffset % file.getBlockBytes() == 0) {
        startBlock();
      }
      waitUntil(this::tryMakeRoom);
    } catch (StorageException e) {
      failure = e; // A later call must not store a file that lacks some of the caller's bytes.
      throw e;
    } catch (RuntimeException | Error e) {
      failure = new StorageUnavailableException("Cannot write " + file.getPath() + ": " + e, e);
      throw e;
    }
    synchronized (window) {
      verifyOpen();
      window.addChunk(chunk);
      window.notifyAll();
    }
    chunkOffset += chunkLength;
    chunkLength = 0;
  }

  private void startBlock() throws StorageException {
    waitUntil(() -> openBlocks.size() < MAX_OPEN_BLOCK_COUNT);
    long nowNanos = System.nanoTime();
    Set<String> avoidedServers =
        new HashSet<>(context.writer().avoidedServers.listServers(nowNanos));
    synchronized (window) {
      openBlocks.forEach(block -> avoidedServers.addAll(block.listSlowServers(nowNanos)));
    }
    NewFile.Block allocated = file.addBlock(avoidedServers);
    synchronized (window) {
      verifyOpen();
      openBlocks.add(new BlockWrite(context, allocated));
      openBlocks.getLast().start();
    }
  }

  /** The outputs of a process share twice the bytes of one window, above a minimum for each. */
  private boolean tryMakeRoom() {
    ReplicaWriter writer = context.writer();
    long otherBytes = writer.bufferedBytes.get() - window.getByteCount();
    return tryShrinkWindow(
        Math.clamp(2L * writer.windowBytes - otherBytes, getMinWindowBytes(), writer.windowBytes));
  }

  private int getMinWindowBytes() {
    return context.writer().windowBytes / MAX_TO_MIN_WINDOW_RATIO;
  }

  /** Chunks stay for as long as there is room, so a small file's new replica needs no copy. */
  private boolean tryShrinkWindow(int limitBytes) {
    long nowNanos = System.nanoTime();
    while (window.getByteCount() >= limitBytes) {
      for (BlockWrite block : openBlocks) {
        if (block.needsChunk(window.getStartOffset(), nowNanos)) {
          return false;
        }
      }
      window.removeFirstChunk();
    }
    return true;
  }

  /** Evaluates {@code condition} under the monitor. */
  private void waitUntil(BooleanSupplier condition) throws StorageException {
    context.meter().blockedTime.startInterval();
    try {
      BlockWrite block;
      while ((block = waitForMissingReplica(condition)) != null) {
        block.addReplica(listStalledServers());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw StorageException.wrap(
          file.getPath(), new InterruptedIOException("the write was interrupted"));
    } finally {
      context.meter().blockedTime.endInterval();
    }
  }

  /** Returns a block that needs another replica, or null once {@code condition} holds. */
  private @Nullable BlockWrite waitForMissingReplica(BooleanSupplier condition)
      throws StorageException, InterruptedException {
    synchronized (window) {
      while (true) {
        verifyOpen();
        long nowNanos = System.nanoTime();
        while (!openBlocks.isEmpty() && openBlocks.getFirst().isDurable(nowNanos)) {
          stalledReplicas.addAll(openBlocks.removeFirst().cancelSurplusReplicas(nowNanos));
        }
        for (BlockWrite block : openBlocks) {
          block.verifyCanBecomeDurable(nowNanos);
          if (block.needsReplica(nowNanos)) {
            return block;
          }
        }
        if (condition.getAsBoolean()) {
          return null;
        }
        window.wait(SLOW_CHECK_MILLIS);
      }
    }
  }

  private Set<String> listStalledServers() {
    synchronized (window) {
      stalledReplicas.removeIf(replica -> !replica.isRunning());
      return stalledReplicas.stream().map(ReplicaWrite::getServer).collect(Collectors.toSet());
    }
  }

  private void verifyNotFailed() throws StorageException {
    if (failure != null) {
      throw failure;
    }
  }

  private void verifyOpen() throws StorageException {
    if (closed) {
      throw new StorageException("The stream of " + file.getPath() + " is closed");
    }
  }
}
