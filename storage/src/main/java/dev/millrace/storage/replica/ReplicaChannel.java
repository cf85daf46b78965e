package dev.millrace.storage.replica;

import java.io.Closeable;
import java.io.IOException;

/** A connection that writes one replica of a block, for one thread. An interrupt ends any call. */
public interface ReplicaChannel extends Closeable {
  /** The length of all chunks of a block but its last. */
  int CHUNK_BYTES = ChunkPool.CHUNK_BYTES;

  /** Appends {@code chunk}. With {@code sync}, the server syncs before it reads the next one. */
  void sendChunk(byte[] chunk, boolean sync) throws IOException;

  /** Keeps the server from closing an idle connection. */
  void sendHeartbeat() throws IOException;

  /** Ends the block, which is also a sync. */
  void sendEnd() throws IOException;

  /** Waits until the server acknowledges the earliest sync that has not been awaited. */
  void awaitSync() throws IOException;
}
