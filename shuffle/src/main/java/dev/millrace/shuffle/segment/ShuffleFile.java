package dev.millrace.shuffle.segment;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Reads the immutable output of one map, or the merge of several, wherever its bytes are: a header
 * that lists the members, an index of offsets, and one segment for each partition. It is as
 * thread-safe as its {@link RangeSource}.
 *
 * <p>The index has no checksum of its own, because a wrong range fails the segment's verification.
 */
public sealed class ShuffleFile permits LocalShuffleFile {
  /** "MRM" and the format version, little-endian. */
  private static final int MAGIC = 0x034D524D;

  // The offsets of the header's fields. The checksum covers all fields after it.
  private static final int CHECKSUM_OFFSET = 4;
  private static final int PARTITION_COUNT_OFFSET = 8;
  private static final int MEMBER_COUNT_OFFSET = 12;
  private static final int LENGTH_OFFSET = 16;
  private static final int FOLDED_OFFSET = 24;
  private static final int MEMBERS_OFFSET = 28;

  private static final int MEMBER_BYTES = Integer.BYTES + Long.BYTES;

  /** Bounds what a corrupt count can make a reader allocate before the checksum is known. */
  private static final int MAX_MEMBER_COUNT = 1 << 20;

  private static final int BUFFER_BYTES = 16 << 10;

  /** The bytes of one file. Each call is one request to its storage. */
  @FunctionalInterface
  public interface RangeSource {
    /** Opens a stream at {@code offset}, of which only {@code length} bytes will be used. */
    InputStream openRange(long offset, long length) throws IOException;
  }

  /** The byte range of one segment. No segment has length 0, not even one without records. */
  public record SegmentRange(long offset, long length) {}

  private final String name;
  private final RangeSource source;
  private final long length;
  private final byte[] prefix;
  private final int partitionCount;
  private final ShuffleMembers members;

  ShuffleFile(String name, RangeSource source, long length, int prefixBytes) throws IOException {
    this.name = name;
    this.source = source;
    this.length = length;
    prefix = new byte[Math.clamp(length, MEMBERS_OFFSET, Math.max(MEMBERS_OFFSET, prefixBytes))];
    try (InputStream input = source.openRange(0, prefix.length)) {
      readFully(input, prefix, prefix.length);
    }
    ByteBuffer fields = readBytes(0, MEMBERS_OFFSET);
    partitionCount = fields.getInt(PARTITION_COUNT_OFFSET);
    int memberCount = fields.getInt(MEMBER_COUNT_OFFSET);
    if (fields.getInt(0) != MAGIC
        || partitionCount < 1
        || memberCount < 1
        || memberCount > MAX_MEMBER_COUNT
        || getDataOffset(memberCount, partitionCount) > length) {
      throw new CorruptSegmentException(name + " has an invalid header or an unknown version");
    }
    members = decodeMembers(readBytes(0, getIndexOffset(memberCount)), memberCount);
  }

  /**
   * Reads and verifies the header. Later calls need no request for the first {@code prefixBytes}.
   * So a reducer reads a file no longer than that with one request, and any other with two if the
   * prefix reaches {@link #getDataOffset}.
   *
   * @param name of the file, for messages
   * @param length that the file is expected to have
   * @throws CorruptSegmentException if the header is damaged, or states another length
   */
  public static ShuffleFile open(String name, RangeSource source, long length, int prefixBytes)
      throws IOException {
    return new ShuffleFile(name, source, length, prefixBytes);
  }

  /** Returns the length of the header and the index, which is the offset of the first segment. */
  public static long getDataOffset(int memberCount, int partitionCount) {
    return getIndexOffset(memberCount) + (partitionCount + 1L) * Long.BYTES;
  }

  /** Returns the header and the index of a file whose segments have these boundaries. */
  static byte[] encodeHeader(ShuffleMembers members, long[] offsets) {
    int partitionCount = offsets.length - 1;
    ByteBuffer buffer =
        ByteBuffer.allocate(Math.toIntExact(getDataOffset(members.getCount(), partitionCount)))
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(MAGIC).putInt(0).putInt(partitionCount).putInt(members.getCount());
    buffer.putLong(offsets[partitionCount]).putInt(members.isFolded() ? 1 : 0);
    for (int index = 0; index < members.getCount(); index++) {
      buffer.putInt(members.mapIndexes()[index]).putLong(members.digests()[index]);
    }
    buffer.putInt(CHECKSUM_OFFSET, computeChecksum(buffer.array(), buffer.position()));
    buffer.asLongBuffer().put(offsets);
    return buffer.array();
  }

  public final long getLength() {
    return length;
  }

  public final int getPartitionCount() {
    return partitionCount;
  }

  /** Returns the members. A stale replica has a digest that its map's winner does not have. */
  public final ShuffleMembers getMembers() {
    return members;
  }

  public final SegmentRange locateSegment(int partition) throws IOException {
    long[] offsets = readSegmentOffsets(partition, 1);
    return new SegmentRange(offsets[0], offsets[1] - offsets[0]);
  }

  /** Reads the boundaries of consecutive segments: the i-th extends from element i to i + 1. */
  public final long[] readSegmentOffsets(int firstPartition, int segmentCount) throws IOException {
    if (firstPartition < 0 || firstPartition > partitionCount - segmentCount) {
      throw new CorruptSegmentException(
          name + " has no partition " + (firstPartition + segmentCount - 1));
    }
    long[] offsets = new long[segmentCount + 1];
    readIndex(firstPartition, offsets.length).asLongBuffer().get(offsets);
    long minimum = getDataOffset(members.getCount(), partitionCount);
    for (long offset : offsets) {
      if (offset < minimum || offset > length) {
        throw new CorruptSegmentException(
            name + " has length " + length + " and the invalid segment offset " + offset);
      }
      minimum = offset + 1;
    }
    return offsets;
  }

  /** Returns where the index says that {@code partition} starts, which may be outside the file. */
  public final long readUncheckedOffset(int partition) throws IOException {
    return readIndex(partition, 1).getLong();
  }

  /** Opens an unbuffered stream of unverified bytes, which may continue past the range. */
  public final InputStream openRange(long offset, long byteCount) throws IOException {
    return offset + byteCount <= prefix.length
        ? new ByteArrayInputStream(prefix, (int) offset, (int) byteCount)
        : source.openRange(offset, byteCount);
  }

  /** Passes the segments of {@code range} to {@code sink}, and returns its answer. */
  public final boolean deliverSegments(PartitionRange range, SegmentSink sink) throws IOException {
    long[] offsets = readSegmentOffsets(range.first(), range.count());
    long[] lengths = new long[range.count()];
    Arrays.setAll(lengths, index -> offsets[index + 1] - offsets[index]);
    try (InputStream input = openSegments(offsets)) {
      return sink.acceptMembers(members, range.first(), lengths, input);
    }
  }

  /**
   * Verifies the segments of {@code range} as a reducer would.
   *
   * @throws CorruptSegmentException if a reducer would reject one
   */
  public final void verifySegments(
      PartitionRange range, SegmentEncoding encoding, FingerprintFunction fingerprint)
      throws IOException {
    long[] offsets = readSegmentOffsets(range.first(), range.count());
    try (InputStream input = openSegments(offsets);
        var codec = new SegmentCodec(encoding)) {
      for (int index = 0; index < range.count(); index++) {
        SegmentIdentity identity = members.getIdentity(range.first() + index);
        long segmentBytes = offsets[index + 1] - offsets[index];
        SegmentSummary summary =
            BlockReader.copySegment(codec, identity, input, segmentBytes, (_, _, _) -> {});
        members.checkVersions(identity, summary, fingerprint);
      }
    } catch (EOFException _) {
      throw createTruncationException();
    }
  }

  /** Fills the start of {@code target} with the {@code byteCount} bytes at {@code offset}. */
  final void readFully(long offset, byte[] target, int byteCount) throws IOException {
    try (InputStream input = openRange(offset, byteCount)) {
      readFully(input, target, byteCount);
    }
  }

  private void readFully(InputStream input, byte[] target, int byteCount) throws IOException {
    if (input.readNBytes(target, 0, byteCount) < byteCount) {
      throw createTruncationException();
    }
  }

  private InputStream openSegments(long[] offsets) throws IOException {
    long byteCount = offsets[offsets.length - 1] - offsets[0];
    return new BufferedInputStream(
        openRange(offsets[0], byteCount), Math.clamp(byteCount, 1, BUFFER_BYTES));
  }

  private ShuffleMembers decodeMembers(ByteBuffer header, int memberCount)
      throws CorruptSegmentException {
    if (header.getInt(CHECKSUM_OFFSET) != computeChecksum(header.array(), header.limit())) {
      throw new CorruptSegmentException(name + " has a header that fails its checksum");
    }
    if (header.getLong(LENGTH_OFFSET) != length) {
      throw new CorruptSegmentException(
          name + " has length " + length + " instead of " + header.getLong(LENGTH_OFFSET));
    }
    int[] mapIndexes = new int[memberCount];
    long[] digests = new long[memberCount];
    header.position(MEMBERS_OFFSET);
    for (int index = 0; index < memberCount; index++) {
      mapIndexes[index] = header.getInt();
      digests[index] = header.getLong();
    }
    return new ShuffleMembers(mapIndexes, digests, header.getInt(FOLDED_OFFSET) != 0);
  }

  private ByteBuffer readIndex(int firstPartition, int offsetCount) throws IOException {
    return readBytes(
        getIndexOffset(members.getCount()) + (long) firstPartition * Long.BYTES,
        offsetCount * Long.BYTES);
  }

  private ByteBuffer readBytes(long offset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    readFully(offset, bytes, byteCount);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private CorruptSegmentException createTruncationException() {
    return new CorruptSegmentException(name + " is truncated");
  }

  private static int getIndexOffset(int memberCount) {
    return MEMBERS_OFFSET + memberCount * MEMBER_BYTES;
  }

  private static int computeChecksum(byte[] header, int end) {
    var crc = new CRC32C();
    crc.update(header, PARTITION_COUNT_OFFSET, end - PARTITION_COUNT_OFFSET);
    return (int) crc.getValue();
  }
}
