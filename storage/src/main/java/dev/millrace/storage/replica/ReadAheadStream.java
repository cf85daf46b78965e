package dev.millrace.storage.replica;

import dev.millrace.storage.BulkInputStream;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.TransferMeter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a window of units in flight, with at most one request to each server.
 *
 * <p>The nearest replicas race for the first bytes of a block, so the disk with the shortest queue
 * wins. It serves the rest alone, because its kernel reads ahead: units spread over all replicas
 * would be read from several disks each. While all of a unit's requests are overdue, another
 * replica reads its remainder too. A request that falls behind another is abandoned, and its server
 * is avoided for a while.
 */
final class ReadAheadStream extends BulkInputStream {
  private static final int MAX_LAG_CHUNK_COUNT = 3;
  private static final int MAX_WINDOW_UNIT_COUNT = 64;
  private static final long OVERDUE_CHECK_MILLIS = 20;

  private final ReplicaReader reader;
  private final StoragePath path;
  private final TransferMeter meter;

  // Guarded by this.
  private final Deque<ExtentCursor> remainingExtents = new ArrayDeque<>();
  private final Deque<ReadUnit> window = new ArrayDeque<>();
  private final Map<String, ReadRequest> requestsByServer = new HashMap<>();
  private long windowBytes;
  private boolean closed;

  // Only the consumer uses these.
  private int nextChunkIndex;
  private byte[] chunk = new byte[0];
  private int position;
  private int limit;

  ReadAheadStream(
      ReplicaReader reader, StoragePath path, List<Extent> extents, TransferMeter meter) {
    this.reader = reader;
    this.path = path;
    this.meter = meter;
    extents.stream()
        .map(ExtentCursor::new)
        .filter(ExtentCursor::hasNextUnit)
        .forEach(remainingExtents::add);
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
          reader.chunks.releaseChunk(unread);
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
          && (unit.isFirstOfExtent || unit.extent.currentReplica != null)
          && unit.requests.stream().allMatch(request -> isOverdue(request, nowNanos))) {
        for (Replica replica : listCandidates(unit, nowNanos)) {
          if (!requestsByServer.containsKey(replica.server())) {
            startRequest(new ReadRequest(unit, replica, nowNanos));
            if (!unit.isProbe) {
              break;
            }
          }
        }
      }
    }
  }

  private void startRequest(ReadRequest request) {
    request.unit.requests.add(request);
    requestsByServer.put(request.replica.server(), request);
    meter.reads.startRequest(request.replica.host());
    reader.runInBackground(() -> runRequest(request));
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
        throw unit.corruptions.isEmpty() || unit.hasUnavailableReplica
            ? StorageException.wrap(path, unit.latestFailure)
            : new StorageException(
                "Cannot read %s: every replica fails its checksum between offsets %d and %d (%s)"
                    .formatted(
                        path,
                        unit.range.offset(),
                        unit.range.getEnd(),
                        unit.corruptions.getFirst().getMessage()),
                unit.corruptions.getFirst());
      }
      startRequests();
      meter.blockedTime.startInterval();
      try {
        wait(OVERDUE_CHECK_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw StorageException.wrap(path, new InterruptedIOException("the read was interrupted"));
      } finally {
        meter.blockedTime.endInterval();
      }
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
    reader.chunks.releaseChunk(chunk);
    chunk = new byte[0];
    position = 0;
    limit = 0;
  }

  private void extendWindow() {
    while (!remainingExtents.isEmpty()
        && windowBytes + reader.unitBytes <= reader.windowBytes
        && window.size() < MAX_WINDOW_UNIT_COUNT) {
      ReadUnit unit = remainingExtents.getFirst().createNextUnit(reader.unitBytes);
      window.add(unit);
      windowBytes += unit.range.length();
      if (!unit.extent.hasNextUnit()) {
        remainingExtents.removeFirst();
      }
    }
  }

  private boolean isOverdue(ReadRequest request, long nowNanos) {
    return reader.history.isOverdue(
        request.replica.server(), nowNanos - request.startNanos, nowNanos);
  }

  /**
   * Returns the extent's current replica while it is healthy, and otherwise the best tier of those
   * that are not yet reading the unit.
   */
  private List<Replica> listCandidates(ReadUnit unit, long nowNanos) {
    List<Replica> candidates = new ArrayList<>();
    Replica.Tier bestTier = unit.requests.isEmpty() ? Replica.Tier.FALLBACK : Replica.Tier.AVOIDED;
    for (Replica replica : unit.replicas) {
      if (unit.requests.stream().anyMatch(request -> request.replica.equals(replica))) {
        continue;
      }
      Replica.Tier tier = getCurrentTier(replica, nowNanos);
      if (replica.equals(unit.extent.currentReplica) && tier.compareTo(Replica.Tier.AVOIDED) < 0) {
        return List.of(replica);
      }
      if (tier.compareTo(bestTier) < 0) {
        bestTier = tier;
        candidates.clear();
      }
      if (tier == bestTier) {
        candidates.add(replica);
      }
    }
    return candidates;
  }

  private Replica.Tier getCurrentTier(Replica replica, long nowNanos) {
    ReadRequest running = requestsByServer.get(replica.server());
    boolean isSlow =
        reader.avoidedServers.listServers(nowNanos).contains(replica.server())
            || (running != null && isOverdue(running, nowNanos));
    return isSlow && replica.tier() != Replica.Tier.FALLBACK
        ? Replica.Tier.AVOIDED
        : replica.tier();
  }

  private void runRequest(ReadRequest request) {
    ReadUnit unit = request.unit;
    IOException failure = null;
    int chunkIndex = request.firstChunkIndex;
    try (InputStream input = request.replica.opener().openRange(unit.getRangeFrom(chunkIndex))) {
      byte[] received;
      do {
        int length = unit.getChunkLength(chunkIndex);
        received = reader.chunks.allocateChunk(length);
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
      reader.chunks.releaseChunk(received);
      return false;
    }
    request.byteCount += unit.getChunkLength(chunkIndex);
    meter.reads.addBytes(request.replica.host(), unit.getChunkLength(chunkIndex));
    if (!unit.addChunk(chunkIndex, received)) {
      reader.chunks.releaseChunk(received);
      return true;
    }
    notifyAll();
    long nowNanos = System.nanoTime();
    if (unit.isComplete()) {
      recordDuration(request, nowNanos);
      unit.corruptions.forEach(corruption -> reader.runInBackground(corruption::reportReplica));
      unit.extent.currentReplica = request.replica;
      removeRequest(request);
    }
    for (ReadRequest other : List.copyOf(unit.requests)) {
      if (unit.isComplete() || other.getLagChunkCount() > MAX_LAG_CHUNK_COUNT) {
        removeRequest(other);
        other.isNeedless = other.startNanos - request.startNanos > 0;
        if (!other.isNeedless && isOverdue(other, nowNanos)) {
          reader.avoidedServers.addServer(other.replica.server(), nowNanos);
          reader.history.removeServer(other.replica.server());
        }
      }
    }
    return !unit.isComplete();
  }

  /** Frees the server, which an abandoned request keeps busy until its blocked read returns. */
  private synchronized void endRequest(ReadRequest request, @Nullable IOException failure) {
    requestsByServer.remove(request.replica.server());
    if (failure != null) {
      reader.avoidedServers.addServer(request.replica.server(), System.nanoTime());
      if (request.unit.requests.contains(request)) {
        removeRequest(request);
        request.unit.replicas.remove(request.replica);
        request.unit.latestFailure = failure;
        if (failure instanceof CorruptReplicaException corruption) {
          request.unit.corruptions.add(corruption);
        } else if (request.replica.tier() != Replica.Tier.FALLBACK
            || failure instanceof MissingReplicaException) {
          request.unit.hasUnavailableReplica = true;
        }
        notifyAll();
      }
    } else if (request.isNeedless) {
      recordDuration(request, System.nanoTime());
    }
    startRequests();
  }

  private void recordDuration(ReadRequest request, long nowNanos) {
    reader.history.recordRequest(request.replica.server(), nowNanos - request.startNanos, nowNanos);
  }

  private void removeRequest(ReadRequest request) {
    request.unit.requests.remove(request);
    meter.reads.endRequest(request.replica.host());
  }
}
