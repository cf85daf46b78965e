package dev.millrace.storage.s3;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.replica.ChunkPool;
import dev.millrace.storage.replica.ReplicaReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * Reads ranges of an object ahead, from the moment it is opened. Ranges that are close share a
 * request, and each request in the window has a thread that buffers its body.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole chunk of the pool.
final class S3RangeStream extends BulkInputStream {
  private static final int WINDOW_BYTES = ReplicaReader.getDefaultWindowBytes();
  private static final int MAX_REQUEST_BYTES = Math.max(1 << 20, WINDOW_BYTES / 4);

  /** Receiving this much takes about the CPU time of one more request. */
  private static final int MAX_GAP_BYTES = 256 << 10;

  private static final int MAX_WINDOW_REQUEST_COUNT = 16;

  /** A connection that needs longer for a chunk is replaced. */
  private static final long MAX_CHUNK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final ChunkPool CHUNKS =
      new ChunkPool(Math.ceilDiv(WINDOW_BYTES, ChunkPool.CHUNK_BYTES));

  /** One GET. Its ranges ascend, and the bytes between them are dropped. */
  private static final class Request {
    final List<FileRange> ranges = new ArrayList<>();
    long byteCount;

    // Guarded by the stream.
    final Deque<ByteBuffer> receivedChunks = new ArrayDeque<>();
    boolean isComplete;
    @Nullable Throwable failure;
  }

  private final PinnedObject object;

  // Guarded by this.
  private final Deque<Request> unsentRequests = new ArrayDeque<>();
  private final Deque<Request> window = new ArrayDeque<>();
  private long unreadWindowBytes;
  private boolean isClosed;

  // Used by the reader.
  private ByteBuffer chunk = ByteBuffer.allocate(0);

  S3RangeStream(PinnedObject object, List<FileRange> ranges) {
    this.object = object;
    for (FileRange range : ranges) {
      // Equal parts, so that a range just above the limit leaves no tiny request.
      long partCount = Math.ceilDiv(range.length(), MAX_REQUEST_BYTES + MAX_GAP_BYTES);
      for (long offset = range.offset(); partCount > 0; partCount--) {
        var part = new FileRange(offset, (range.getEnd() - offset) / partCount);
        addPart(part);
        offset = part.getEnd();
      }
    }
    extendWindow();
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!chunk.hasRemaining() && !takeNextChunk()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(bytes, start, count);
    return count;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    releaseCurrentChunk();
    for (Request request : window) {
      request.receivedChunks.forEach(unread -> CHUNKS.releaseChunk(unread.array()));
    }
    window.clear();
  }

  private void addPart(FileRange part) {
    Request last = unsentRequests.peekLast();
    long gapBytes = last == null ? -1 : part.offset() - last.ranges.getLast().getEnd();
    if (last == null
        || gapBytes < 0
        || gapBytes > MAX_GAP_BYTES
        || part.getEnd() - last.ranges.getFirst().offset() > MAX_REQUEST_BYTES) {
      last = new Request();
      unsentRequests.add(last);
    }
    last.ranges.add(part);
    last.byteCount += part.length();
  }

  private synchronized void extendWindow() {
    int divisor = object.isThrottled() ? 4 : 1;
    while (!unsentRequests.isEmpty()
        && (window.isEmpty()
            || (window.size() < MAX_WINDOW_REQUEST_COUNT / divisor
                && unreadWindowBytes + unsentRequests.getFirst().byteCount
                    <= WINDOW_BYTES / divisor))) {
      Request request = unsentRequests.removeFirst();
      window.add(request);
      unreadWindowBytes += request.byteCount;
      S3Requests.THREADS.execute(() -> runRequest(request));
    }
  }

  private synchronized boolean takeNextChunk() throws StorageException {
    if (isClosed) {
      throw new StorageException("The stream of " + object.path + " is closed");
    }
    releaseCurrentChunk();
    while (true) {
      extendWindow();
      Request request = window.peekFirst();
      if (request == null) {
        return false;
      } else if (!request.receivedChunks.isEmpty()) {
        chunk = request.receivedChunks.removeFirst();
        unreadWindowBytes -= chunk.remaining();
        return true;
      } else if (request.failure instanceof StorageException failure) {
        throw failure;
      } else if (request.failure != null) {
        throw new IllegalStateException("Cannot read " + object.path, request.failure);
      } else if (request.isComplete) {
        window.removeFirst();
      } else {
        awaitProgress();
      }
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private synchronized void awaitProgress() throws StorageException {
    object.meter.blockedTime.startInterval();
    try {
      wait();
    } catch (InterruptedException _) {
      throw S3Requests.createInterruptError(object.path);
    } finally {
      object.meter.blockedTime.endInterval();
    }
  }

  private void releaseCurrentChunk() {
    CHUNKS.releaseChunk(chunk.array());
    chunk = ByteBuffer.allocate(0);
  }

  private void runRequest(Request request) {
    Throwable failure = null;
    try {
      receiveRanges(request);
    } catch (StorageException | RuntimeException | Error e) {
      failure = e;
    }
    synchronized (this) {
      request.failure = failure;
      request.isComplete = true;
      notifyAll();
    }
  }

  /** Resumes a broken or slow body at the first chunk that is missing. */
  private void receiveRanges(Request request) throws StorageException {
    long endOffset = request.ranges.getLast().getEnd();
    ResponseInputStream<?> body = null;
    long bodyOffset = 0;
    int failureCount = 0;
    try {
      for (FileRange range : request.ranges) {
        for (long offset = range.offset(); offset < range.getEnd(); ) {
          if (body == null) {
            body = object.openBody(offset, endOffset);
            bodyOffset = offset;
          }
          int length = (int) Math.min(ChunkPool.CHUNK_BYTES, range.getEnd() - offset);
          byte[] bytes = CHUNKS.allocateChunk(length);
          long startNanos = System.nanoTime();
          try {
            body.skipNBytes(offset - bodyOffset);
            if (body.readNBytes(bytes, 0, length) < length) {
              throw new IOException("the reply ended before its Content-Length");
            }
            offset += length;
            bodyOffset = offset;
            if (offset == endOffset) {
              body.close(); // Returns the connection to the pool.
              body = null;
            } else if (System.nanoTime() - startNanos > MAX_CHUNK_NANOS) {
              body.abort();
              body = null;
            }
          } catch (IOException | SdkException e) {
            if (body != null) {
              body.abort();
              body = null;
            }
            if (bodyOffset < endOffset) {
              if (++failureCount == S3Requests.MAX_TRY_COUNT) {
                throw StorageException.wrap(object.path, new IOException(e.getMessage(), e));
              }
              S3Requests.backOff(object.path, failureCount);
              continue;
            }
          }
          failureCount = 0;
          if (!deliverChunk(request, ByteBuffer.wrap(bytes, 0, length))) {
            return;
          }
        }
      }
    } finally {
      if (body != null) {
        body.abort();
      }
    }
  }

  /** Returns false if the stream is closed. */
  private synchronized boolean deliverChunk(Request request, ByteBuffer received) {
    request.receivedChunks.add(received);
    if (request.equals(window.peekFirst())) {
      notifyAll();
    }
    return !isClosed;
  }
}
