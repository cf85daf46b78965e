package dev.millrace.storage.replica;

import static dev.millrace.storage.replica.ChunkPool.CHUNK_BYTES;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.TransferMeter;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;

/** Opens read-ahead streams, and holds the threads, buffers and history that they share. */
public final class ReplicaReader implements AutoCloseable {
  /** The system property with one task's part of the heap, in bytes. The default is all of it. */
  public static final String TASK_MEMORY_PROPERTY = "millrace.task-memory-bytes";

  /** Eight units of 4 MiB, each of which a disk reads in several times its seek time. */
  private static final int MAX_WINDOW_BYTES = 32 << 20;

  private static final int WINDOW_UNIT_COUNT = 8;
  private static final int HEAP_TO_WINDOW_RATIO = 24;

  final ReadHistory history = new ReadHistory();
  final AvoidedServers avoidedServers = new AvoidedServers(Duration.ofSeconds(5));
  final int windowBytes;
  final int unitBytes;
  final ChunkPool chunks;
  private final ExecutorService threads = ReplicaThreads.createPool("replica-read");

  /** Creates a reader whose window suits a task's memory. */
  public ReplicaReader() {
    this(getDefaultWindowBytes());
  }

  /** Returns how many bytes a task may hold in each of its few buffers of stored data. */
  public static int getDefaultWindowBytes() {
    return (int) Math.min(MAX_WINDOW_BYTES, getTaskMemoryBytes() / HEAP_TO_WINDOW_RATIO);
  }

  static long getTaskMemoryBytes() {
    return Long.getLong(TASK_MEMORY_PROPERTY, Runtime.getRuntime().maxMemory());
  }

  /** Creates a reader whose streams each read {@code windowBytes} ahead. */
  ReplicaReader(int windowBytes) {
    unitBytes = Math.max(1, windowBytes / WINDOW_UNIT_COUNT / CHUNK_BYTES) * CHUNK_BYTES;
    this.windowBytes = unitBytes * WINDOW_UNIT_COUNT;
    chunks = new ChunkPool(this.windowBytes / CHUNK_BYTES + WINDOW_UNIT_COUNT);
  }

  /** Starts to read {@code extents} of the file {@code path}, and returns their concatenation. */
  public InputStream openExtents(StoragePath path, List<Extent> extents, TransferMeter meter) {
    var stream = new ReadAheadStream(this, path, extents, meter);
    stream.startRequests();
    return stream;
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  void runInBackground(Runnable action) {
    threads.execute(action);
  }
}
