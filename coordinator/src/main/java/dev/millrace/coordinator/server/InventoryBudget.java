package dev.millrace.coordinator.server;

import java.io.InterruptedIOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the inventories that have been received but not yet adopted, because after a failover all
 * workers register at once. The oldest one may exceed the limit, so one of them always advances.
 * Thread-safe.
 */
final class InventoryBudget {
  private final long maxBytes;
  private final SequencedMap<Long, Long> bytesByConnection = new LinkedHashMap<>();
  private long totalBytes;
  private boolean closed;

  InventoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Counts a received part, and blocks until the connection may receive the next. */
  synchronized void addPart(long connectionId, long lengthBytes) throws InterruptedIOException {
    bytesByConnection.merge(connectionId, lengthBytes, Long::sum);
    totalBytes += lengthBytes;
    try {
      while (!closed
          && totalBytes > maxBytes
          && bytesByConnection.sequencedKeySet().getFirst() != connectionId) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  synchronized void releaseInventory(long connectionId) {
    Long lengthBytes = bytesByConnection.remove(connectionId);
    if (lengthBytes != null) {
      totalBytes -= lengthBytes;
      notifyAll();
    }
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }
}
