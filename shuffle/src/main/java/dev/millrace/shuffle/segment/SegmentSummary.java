package dev.millrace.shuffle.segment;

/**
 * What a whole segment's block headers say about it.
 *
 * @param digest the digest of the map's whole output; for a merged segment, the sum of its maps'
 *     fingerprint terms; 0 for a spill
 * @param correction the totals of the records that a merged segment replaces, minus its own
 * @param maxDecodedLength of a compressed block; 0 if none is compressed
 */
public record SegmentSummary(
    long length,
    long recordCount,
    long digest,
    ShuffleTotals correction,
    int maxKeyLength,
    int maxDecodedLength) {
  /** The objects that describe and read one segment, with their padding. */
  private static final int OBJECT_BYTES = 512;

  /** Returns the memory that a {@link RecordCursor} needs, apart from a read buffer. */
  public long getDecodeBytes() {
    return (long) OBJECT_BYTES + maxKeyLength + maxDecodedLength;
  }

  /** Returns the memory that a {@link RecordCursor} needs to read the segment from a stream. */
  public long getStreamingBytes() {
    return getDecodeBytes() + Math.min(length, BlockReader.WINDOW_BYTES);
  }
}
