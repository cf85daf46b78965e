package dev.millrace.engine.segment;

import static dev.millrace.engine.memory.TaskMemory.PADDING_BYTES;
import static dev.millrace.engine.segment.SegmentCodec.BLOCK_BYTES;

import dev.millrace.engine.memory.ByteArrays;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of one segment. No byte of a block is exposed before its tag is verified. */
public final class BlockReader {
  /** The bytes read past each unit, which hold the next header or a whole trailer. */
  private static final int LOOKAHEAD_BYTES =
      BlockWriter.MAX_TRAILER_BYTES + UnitSealer.MAX_TAG_BYTES;

  static final int WINDOW_BYTES = BLOCK_BYTES + 3 * LOOKAHEAD_BYTES;

  private static final byte[] EMPTY = {};

  private final SegmentCodec codec;
  private final UnitSealer sealer;
  private final SegmentIdentity identity;
  private final long length;
  private final @Nullable InputStream input;
  private final byte[] window;
  private int position;
  private int limit;
  private long unreadBytes;
  private final TagChain chain;
  private byte[] decoded = EMPTY;
  private int maxDecodedLength;
  private @Nullable SegmentSummary summary;

  // The current block. Its array extends at least PADDING_BYTES past its end.
  byte[] blockBytes = EMPTY;
  int blockStart;
  int blockEnd;

  /** Reads {@code length} bytes of {@code input}, and no more. */
  public BlockReader(SegmentCodec codec, SegmentIdentity identity, InputStream input, long length)
      throws IOException {
    this(
        codec,
        identity,
        length,
        input,
        new byte[Math.clamp(length, 0, WINDOW_BYTES) + PADDING_BYTES],
        0);
  }

  /** Reads a segment in place, from an array that is padded like a page. */
  public BlockReader(
      SegmentCodec codec, SegmentIdentity identity, byte[] bytes, int offset, int length)
      throws IOException {
    this(codec, identity, length, null, bytes, offset);
  }

  private BlockReader(
      SegmentCodec codec,
      SegmentIdentity identity,
      long length,
      @Nullable InputStream input,
      byte[] window,
      int offset)
      throws IOException {
    this.codec = codec;
    this.identity = identity;
    this.length = length;
    this.input = input;
    this.window = window;
    position = offset;
    limit = input == null ? offset + (int) length : 0;
    unreadBytes = input == null ? 0 : length;
    sealer = codec.getSealer(identity);
    requireBytes(sealer.getPreambleBytes() + 1);
    chain = sealer.readChain(identity, window, position);
    position += sealer.getPreambleBytes();
  }

  SegmentIdentity getIdentity() {
    return identity;
  }

  /** Verifies the whole segment without decompressing it. */
  public SegmentSummary verifySegment() throws IOException {
    while (summary == null) {
      readUnit(false);
    }
    return summary;
  }

  /** Advances to the next block, or verifies the trailer and returns false. */
  boolean nextBlock() throws IOException {
    if (summary == null) {
      readUnit(true);
    }
    return summary == null;
  }

  /** Returns the record count in the trailer, once {@link #nextBlock} has returned false. */
  long getRecordCount() {
    return Objects.requireNonNull(summary).recordCount();
  }

  CorruptSegmentException createException(String problem) {
    return new CorruptSegmentException("The " + length + "-byte " + identity + " " + problem);
  }

  private void readUnit(boolean decode) throws IOException {
    int start = position;
    long header = readVarint();
    if (header == 0) {
      readTrailer(start);
      return;
    }
    SegmentCompression compression = SegmentCompression.findByCode((int) header & 3);
    boolean isCompressed = compression != SegmentCompression.NONE;
    long declaredLength = isCompressed ? readVarint() : header >>> 2;
    if (compression == null || declaredLength > BLOCK_BYTES || header >>> 2 > declaredLength) {
      throw createException("has an invalid block header");
    }
    int rawLength = (int) declaredLength;
    int storedLength = (int) (header >>> 2);
    int headerLength = position - start;
    position = start;
    requireBytes(headerLength + storedLength + sealer.getTagBytes());

    boolean isEncrypted = sealer instanceof CipherSealer;
    byte[] payload = isEncrypted ? codec.getTransientBuffer(storedLength) : window;
    int payloadOffset = isEncrypted ? 0 : position + headerLength;
    openUnit(headerLength, storedLength, payload);
    if (!isEncrypted && !isCompressed) {
      setBlock(window, payloadOffset, rawLength);
      return;
    }
    maxDecodedLength = Math.max(maxDecodedLength, rawLength);
    if (decode) {
      if (decoded.length < rawLength + PADDING_BYTES) {
        decoded = new byte[rawLength + PADDING_BYTES];
      }
      if (codec.decompressBlock(compression, payload, payloadOffset, storedLength, decoded)
          != rawLength) {
        throw createException("has a block that does not decompress to " + rawLength + " bytes");
      }
      setBlock(decoded, 0, rawLength);
    }
  }

  private void setBlock(byte[] bytes, int offset, int blockLength) {
    blockBytes = bytes;
    blockStart = offset;
    blockEnd = offset + blockLength;
  }

  private void readTrailer(int start) throws IOException {
    long recordCount = readVarint();
    int maxKeyLength = (int) readVarint();
    int trailerLength = position - start + Long.BYTES;
    position = start;
    requireBytes(trailerLength + sealer.getTagBytes());
    long digest = ByteArrays.getLong(window, position + trailerLength - Long.BYTES);
    openUnit(trailerLength, 0, EMPTY);
    if (position != limit || unreadBytes != 0) {
      throw createException("has bytes after its trailer");
    }
    long decodeBytes = SegmentSummary.computeDecodeBytes(maxKeyLength, maxDecodedLength);
    summary = new SegmentSummary(length, recordCount, digest, decodeBytes);
  }

  private void openUnit(int headerLength, int payloadLength, byte[] plaintext)
      throws CorruptSegmentException {
    int end = position + headerLength + payloadLength;
    if (!sealer.openUnit(chain, window, position, position + headerLength, end, plaintext)) {
      throw createException(
          "fails its checksum at offset " + (length - unreadBytes - (limit - position)));
    }
    position = end + sealer.getTagBytes();
  }

  /** Reads a varint of at most 63 bits from the lookahead. */
  private long readVarint() throws CorruptSegmentException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1 && position < limit; shift += 7) {
      byte current = window[position++];
      value |= (current & 0x7FL) << shift;
      if (current >= 0) {
        return value;
      }
    }
    throw createException("is truncated or has an invalid header");
  }

  /** Makes {@code byteCount} bytes, and as much lookahead as exists, available at the position. */
  private void requireBytes(int byteCount) throws IOException {
    int availableBytes = limit - position;
    if (byteCount > availableBytes + unreadBytes) {
      throw createException("is truncated");
    }
    int missingBytes = (int) Math.min(unreadBytes, byteCount + LOOKAHEAD_BYTES - availableBytes);
    if (input != null && missingBytes > 0) {
      System.arraycopy(window, position, window, 0, availableBytes);
      position = 0;
      limit = availableBytes + missingBytes;
      unreadBytes -= missingBytes;
      if (input.readNBytes(window, availableBytes, missingBytes) < missingBytes) {
        throw new EOFException("The input ended within the " + length + "-byte " + identity);
      }
    }
  }
}
