package dev.millrace.storage.replica;

/** One replica's read of the rest of a unit. Its stream's lock guards the mutable fields. */
final class ReadRequest {
  final ReadUnit unit;
  final Replica replica;
  final int firstChunkIndex;
  final long startNanos;
  long byteCount;

  /** Whether it raced an overdue request, which then won. */
  boolean isNeedless;

  ReadRequest(ReadUnit unit, Replica replica, long startNanos) {
    this.unit = unit;
    this.replica = replica;
    this.firstChunkIndex = unit.getReceivedChunkCount();
    this.startNanos = startNanos;
  }

  /** Returns the number of chunks by which the unit's fastest request leads this one. */
  int getLagChunkCount() {
    return unit.getReceivedChunkCount()
        - firstChunkIndex
        - (int) Math.ceilDiv(byteCount, ChunkPool.CHUNK_BYTES);
  }
}
