package dev.millrace.storage.replica;

import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The latest chunks of a file, by offset. Its monitor guards all state of that file's output,
 * blocks and replicas, and is notified of each change.
 */
final class WriteWindow {
  private final TreeMap<Long, byte[]> chunksByOffset = new TreeMap<>();
  private final AtomicLong totalBytes;
  private long endOffset;

  /** Creates an empty window whose bytes count toward {@code totalBytes}. */
  WriteWindow(AtomicLong totalBytes) {
    this.totalBytes = totalBytes;
  }

  long getByteCount() {
    return endOffset - getStartOffset();
  }

  long getStartOffset() {
    return chunksByOffset.isEmpty() ? endOffset : chunksByOffset.firstKey();
  }

  long getEndOffset() {
    return endOffset;
  }

  void addChunk(byte[] chunk) {
    chunksByOffset.put(endOffset, chunk);
    endOffset += chunk.length;
    totalBytes.addAndGet(chunk.length);
  }

  void removeFirstChunk() {
    totalBytes.addAndGet(-chunksByOffset.pollFirstEntry().getValue().length);
  }

  void removeAllChunks() {
    while (!chunksByOffset.isEmpty()) {
      removeFirstChunk();
    }
  }

  byte @Nullable [] findChunk(long offset) {
    return chunksByOffset.get(offset);
  }
}
