package dev.millrace.storage.replica;

import dev.millrace.storage.FileRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an extent that one request asks for, and its chunks so far. Not thread-safe. */
final class ReadUnit {
  final ExtentCursor extent;
  final FileRange range;
  final boolean isFirstOfExtent;

  /** Whether all replicas of the best tier race for this unit. */
  final boolean isProbe;

  /** The requests that still count. Several race for a probe, or after one was overdue. */
  final List<ReadRequest> requests = new ArrayList<>();

  /** The replicas that have not failed on this unit. */
  final List<Replica> replicas;

  /** In file order. The consumer replaces those that it has taken by null. */
  private final List<byte @Nullable []> chunks = new ArrayList<>();

  @Nullable IOException latestFailure;

  final List<CorruptReplicaException> corruptions = new ArrayList<>();

  /** Whether a replica has failed that may be intact. */
  boolean hasUnavailableReplica;

  ReadUnit(
      ExtentCursor extent,
      FileRange range,
      List<Replica> replicas,
      boolean isFirstOfExtent,
      boolean isProbe) {
    this.extent = extent;
    this.isFirstOfExtent = isFirstOfExtent;
    this.isProbe = isProbe;
    this.range = range;
    this.replicas = new ArrayList<>(replicas);
  }

  int getChunkCount() {
    return Math.toIntExact(Math.ceilDiv(range.length(), ChunkPool.CHUNK_BYTES));
  }

  int getReceivedChunkCount() {
    return chunks.size();
  }

  boolean isComplete() {
    return chunks.size() == getChunkCount();
  }

  int getChunkLength(int chunkIndex) {
    return (int) Math.min(ChunkPool.CHUNK_BYTES, getRangeFrom(chunkIndex).length());
  }

  FileRange getRangeFrom(int chunkIndex) {
    long skippedBytes = (long) chunkIndex * ChunkPool.CHUNK_BYTES;
    return new FileRange(range.offset() + skippedBytes, range.length() - skippedBytes);
  }

  /** Returns false, and does not keep {@code chunk}, if another request has delivered it. */
  boolean addChunk(int chunkIndex, byte[] chunk) {
    return chunkIndex == chunks.size() && chunks.add(chunk);
  }

  /** Returns null if the chunk has not arrived, or was taken before. */
  byte @Nullable [] takeChunk(int chunkIndex) {
    return chunkIndex < chunks.size() ? chunks.set(chunkIndex, null) : null;
  }
}
