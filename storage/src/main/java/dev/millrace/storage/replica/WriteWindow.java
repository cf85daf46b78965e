package dev.millrace.storage.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest chunks of a file, by offset. Its monitor guards all state of that file's output,
 * blocks and replicas, and is notified of each change.
 */
final class WriteWindow {
  private final TreeMap<Long, byte[]> chunksByOffset = new TreeMap<>();
  private final ReplicaWriter writer;

  /** Has a chunk once for each replica that is sending it, even after it has left the window. */
  private final List<byte[]> acquiredChunks = new ArrayList<>();

  private long endOffset;

  WriteWindow(ReplicaWriter writer) {
    this.writer = writer;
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
    writer.bufferedBytes.addAndGet(chunk.length);
  }

  void removeFirstChunk() {
    byte[] chunk = chunksByOffset.pollFirstEntry().getValue();
    writer.bufferedBytes.addAndGet(-chunk.length);
    if (!acquiredChunks.contains(chunk)) {
      writer.chunks.releaseChunk(chunk);
    }
  }

  void removeAllChunks() {
    while (!chunksByOffset.isEmpty()) {
      removeFirstChunk();
    }
  }

  /** Returns the chunk at {@code offset}, if any. It stays unchanged until it is released. */
  byte @Nullable [] acquireChunk(long offset) {
    byte[] chunk = chunksByOffset.get(offset);
    if (chunk != null) {
      acquiredChunks.add(chunk);
    }
    return chunk;
  }

  void releaseChunk(byte[] chunk) {
    acquiredChunks.remove(chunk);
  }
}
