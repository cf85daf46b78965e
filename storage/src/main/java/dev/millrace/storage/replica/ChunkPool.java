package dev.millrace.storage.replica;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Reuses chunks, which live long enough to fill the old generation otherwise. Thread-safe. */
public final class ChunkPool {
  /** The step in which bytes are transferred. It fits in the L2 cache. */
  public static final int CHUNK_BYTES = 256 << 10;

  private final BlockingQueue<byte[]> freeChunks;

  public ChunkPool(int maxFreeCount) {
    freeChunks = new ArrayBlockingQueue<>(maxFreeCount);
  }

  /**
   * Returns an array of at least {@code length} bytes. A small one is not pooled, so many short
   * ranges hold no more memory than their length.
   */
  public byte[] allocateChunk(int length) {
    if (length <= CHUNK_BYTES / 2) {
      return new byte[length];
    }
    byte[] chunk = freeChunks.poll();
    return chunk == null ? new byte[CHUNK_BYTES] : chunk;
  }

  public void releaseChunk(byte[] chunk) {
    if (chunk.length == CHUNK_BYTES) {
      freeChunks.offer(chunk);
    }
  }
}
