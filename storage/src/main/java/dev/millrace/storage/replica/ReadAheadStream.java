package dev.millrace.storage.replica;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.ReadMeter;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a window of units in flight, with at most one request to each server.
 *
 * <p>A unit goes to whichever replica of its best tier is idle, so a less loaded disk serves more
 * units. While all of a unit's requests are overdue, another replica reads its remainder too. A
 * request that falls behind another is abandoned, and its server is avoided for a while.
 */
final class ReadAheadStream extends BulkInputStream {
  private static final int MAX_LAG_CHUNK_COUNT = 3;
  private static final int MAX_WINDOW_UNIT_COUNT = 64;
  private static final long OVERDUE_CHECK_MILLIS = 20;

  private final ReplicaReader reader;
  private final StoragePath path;
  private final ReadMeter meter;

  // Guarded by this.
  private final Deque<Extent> remainingExtents;
  private final Deque<ReadUnit> window = new ArrayDeque<>();
  private final Map<String, ReadRequest> requestsByServer = new HashMap<>();
  private long windowBytes;
  private boolean closed;

  // Only the consumer uses these.
  private int nextChunkIndex;
  private byte[] chunk = new byte[0];
  private int position;
  private int limit;

  ReadAheadStream(ReplicaReader reader, StoragePath path, List<Extent> extents, ReadMeter meter) {
    this.reader = reader;
    this.path = path;
    this.meter = meter;
    remainingExtents = new ArrayDeque<>(extents);
    remainingExtents.removeIf(extent -> extent.range().length() == 0);
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (position == limit && !takeNextChunk()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(chunk, position, bytes, start, count);
    position += count;
    return count;
  }

  @Override
  public synchronized void close() {
    closed = true;
    releaseCurrentChunk();
    for (ReadUnit unit : window) {
      List.copyOf(unit.requests).forEach(this::removeRequest);
      for (int index = 0; index < unit.getReceivedChunkCount(); index++) {
        byte[] unread = unit.takeChunk(index);
        if (unread != null) {
          reader.releaseChunk(unread);
        }
      }
    }
    window.clear();
    remainingExtents.clear();
  }

  /** Fills the window, and gives idle replicas the earliest units that need a request. */
  synchronized void startRequests() {
    extendWindow();
    long nowNanos = System.nanoTime();
    for (ReadUnit unit : window) {
      if (!unit.isComplete()
          && unit.requests.stream().allMatch(request -> isOverdue(request, nowNanos))) {
        Replica replica = chooseReplica(unit, nowNanos);
        if (replica != null) {
          var request = new ReadRequest(unit, replica, nowNanos);
          unit.requests.add(request);
          requestsByServer.put(replica.server(), request);
          meter.startRequest(replica.host());
          reader.runInBackground(() -> runRequest(request));
        }
      }
    }
  }

  private synchronized boolean takeNextChunk() throws IOException {
    if (closed) {
      throw new StorageException("The stream of " + path + " is closed");
    }
    releaseCurrentChunk();
    ReadUnit unit = window.peekFirst();
    if (unit == null) {
      return false;
    }
    byte[] next;
    while ((next = unit.takeChunk(nextChunkIndex)) == null) {
      if (unit.latestFailure != null && unit.replicas.isEmpty()) {
        throw StorageException.wrap(path, unit.latestFailure);
      }
      startRequests();
      long startNanos = System.nanoTime();
      try {
        wait(OVERDUE_CHECK_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw StorageException.wrap(path, new InterruptedIOException("the read was interrupted"));
      }
      meter.addBlockedNanos(System.nanoTime() - startNanos);
    }
    chunk = next;
    limit = unit.getChunkLength(nextChunkIndex++);
    if (nextChunkIndex == unit.getChunkCount()) {
      nextChunkIndex = 0;
      windowBytes -= window.removeFirst().range.length();
      startRequests();
    }
    return true;
  }

  private void releaseCurrentChunk() {
    reader.releaseChunk(chunk);
    chunk = new byte[0];
    position = 0;
    limit = 0;
  }

  private void extendWindow() {
    while (!remainingExtents.isEmpty()
        && windowBytes + reader.unitBytes <= reader.windowBytes
        && window.size() < MAX_WINDOW_UNIT_COUNT) {
      Extent extent = remainingExtents.removeFirst();
      FileRange range = extent.range();
      long length = Math.min(reader.unitBytes, range.length());
      window.add(new ReadUnit(new FileRange(range.offset(), length), extent.replicas()));
      windowBytes += length;
      if (length < range.length()) {
        var rest = new FileRange(range.offset() + length, range.length() - length);
        remainingExtents.addFirst(new Extent(rest, extent.replicas()));
      }
    }
  }

  private boolean isOverdue(ReadRequest request, long nowNanos) {
    return reader.history.isOverdue(request.byteCount, nowNanos - request.startNanos);
  }

  /** Returns an idle replica of the best tier that is not yet reading the unit, or null. */
  private @Nullable Replica chooseReplica(ReadUnit unit, long nowNanos) {
    Replica.Tier bestTier = Replica.Tier.FALLBACK;
    Replica chosen = null;
    for (Replica replica : unit.replicas) {
      if (unit.requests.stream().anyMatch(request -> request.replica.equals(replica))) {
        continue;
      }
      ReadRequest running = requestsByServer.get(replica.server());
      Replica.Tier tier =
          replica.tier() != Replica.Tier.FALLBACK
                  && (reader.history.isAvoided(replica.server(), nowNanos)
                      || (running != null && isOverdue(running, nowNanos)))
              ? Replica.Tier.AVOIDED
              : replica.tier();
      if (tier.compareTo(bestTier) < 0) {
        bestTier = tier;
        chosen = null;
      }
      if (tier == bestTier && chosen == null && running == null) {
        chosen = replica;
      }
    }
    return bestTier == Replica.Tier.FALLBACK && !unit.requests.isEmpty() ? null : chosen;
  }

  private void runRequest(ReadRequest request) {
    ReadUnit unit = request.unit;
    IOException failure = null;
    int chunkIndex = request.firstChunkIndex;
    try (InputStream input = request.replica.opener().openRange(unit.getRangeFrom(chunkIndex))) {
      byte[] received;
      do {
        int length = unit.getChunkLength(chunkIndex);
        received = reader.allocateChunk(length);
        if (input.readNBytes(received, 0, length) < length) {
          throw new EOFException("a replica ended before offset " + unit.range.getEnd());
        }
      } while (deliverChunk(request, chunkIndex++, received));
    } catch (IOException e) {
      failure = e;
    } catch (RuntimeException | Error e) {
      failure = new IOException(e); // The consumer would otherwise wait without end.
    }
    endRequest(request, failure);
  }

  /** Returns whether {@code request} should read another chunk. */
  private synchronized boolean deliverChunk(ReadRequest request, int chunkIndex, byte[] received) {
    ReadUnit unit = request.unit;
    if (!unit.requests.contains(request)) {
      reader.releaseChunk(received);
      return false;
    }
    request.byteCount += unit.getChunkLength(chunkIndex);
    meter.addBytes(request.replica.host(), unit.getChunkLength(chunkIndex));
    if (!unit.addChunk(chunkIndex, received)) {
      reader.releaseChunk(received);
      return true;
    }
    notifyAll();
    long nowNanos = System.nanoTime();
    if (unit.isComplete()) {
      reader.history.recordFinishedRequest(request.byteCount, nowNanos - request.startNanos);
      removeRequest(request);
    }
    for (ReadRequest other : List.copyOf(unit.requests)) {
      if (unit.isComplete() || other.getLagChunkCount() > MAX_LAG_CHUNK_COUNT) {
        removeRequest(other);
        if (isOverdue(other, nowNanos)) {
          reader.history.recordSlowServer(other.replica.server(), nowNanos);
        }
      }
    }
    return !unit.isComplete();
  }

  /** Frees the server, which an abandoned request keeps busy until its blocked read returns. */
  private synchronized void endRequest(ReadRequest request, @Nullable IOException failure) {
    requestsByServer.remove(request.replica.server());
    if (failure != null) {
      reader.history.recordSlowServer(request.replica.server(), System.nanoTime());
      if (request.unit.requests.contains(request)) {
        removeRequest(request);
        request.unit.replicas.remove(request.replica);
        request.unit.latestFailure = failure;
        notifyAll();
      }
    }
    startRequests();
  }

  private void removeRequest(ReadRequest request) {
    request.unit.requests.remove(request);
    meter.endRequest(request.replica.host());
  }
}
