package dev.millrace.storage.replica;

import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.TransferMeter;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Opens replicated outputs, and holds the threads and the history that they share. Thread-safe. */
public final class ReplicaWriter implements AutoCloseable {
  private static final int MAX_WINDOW_BYTES = 16 << 20;
  private static final int HEAP_TO_WINDOW_RATIO = 32;

  /** Bounds each replica's dirty pages, and thereby the queue that any other sync waits for. */
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  private static final long MIN_TIMEOUT_MILLIS = 400;

  final AvoidedServers avoidedServers = new AvoidedServers(Duration.ofSeconds(30));
  final WriteHistory history;

  /** The sum of all open outputs' windows. */
  final AtomicLong bufferedBytes = new AtomicLong();

  final ChunkPool chunks;
  final int windowBytes;
  final int syncIntervalBytes;
  private final ExecutorService threads = ReplicaThreads.createPool("replica-write");

  /** Creates a writer whose window suits this process's heap. */
  public ReplicaWriter() {
    this(
        (int) Math.min(MAX_WINDOW_BYTES, ReplicaReader.getTaskMemoryBytes() / HEAP_TO_WINDOW_RATIO),
        SYNC_INTERVAL_BYTES,
        MIN_TIMEOUT_MILLIS);
  }

  ReplicaWriter(int windowBytes, int syncIntervalBytes, long minTimeoutMillis) {
    this.windowBytes = windowBytes;
    this.syncIntervalBytes = syncIntervalBytes;
    chunks = new ChunkPool(Math.ceilDiv(windowBytes, ChunkPool.CHUNK_BYTES));
    history = new WriteHistory(minTimeoutMillis);
  }

  /** Returns the stream that writes the content of {@code file}, and closes it. */
  public StorageOutput openOutput(NewFile file, TransferMeter meter) {
    return new ReplicatedOutput(this, file, meter);
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  Future<?> runInBackground(Runnable action) {
    return threads.submit(action);
  }
}
