package dev.millrace.shuffle.segment;

import static dev.millrace.shuffle.memory.TaskMemory.PADDING_BYTES;
import static dev.millrace.shuffle.segment.SegmentCodec.BLOCK_BYTES;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.ByteSink;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of one segment. No byte of a block is exposed before its tag is verified. */
public final class BlockReader {
  /** The bytes read past each block, which hold at least the next header. */
  private static final int LOOKAHEAD_BYTES = BlockWriter.HEADER_BYTES + BlockSealer.MAX_TAG_BYTES;

  static final int WINDOW_BYTES = BLOCK_BYTES + 3 * LOOKAHEAD_BYTES;

  /** Reading several blocks at once from a socket saves system calls and acknowledgements. */
  private static final int RECEIVE_WINDOW_BYTES = 5 * BLOCK_BYTES;

  private static final byte[] EMPTY = {};

  private final SegmentCodec codec;
  private final BlockSealer sealer;
  private SegmentIdentity identity;
  private long length;
  private final @Nullable InputStream input;
  private byte[] window;
  private int position;
  private int limit;
  private long unreadBytes;
  private TagChain chain;
  private byte[] decoded = EMPTY;
  private int maxDecodedLength;
  private @Nullable SegmentSummary summary;
  private @Nullable Queue<BlockArena.Block> blocksDecodedAhead;

  // The latest verified block, in clear text: its header, and then its payload.
  private byte[] storedBytes = EMPTY;
  private int headerStart;
  private int payloadStart;
  private int payloadEnd;
  private SegmentCompression compression = SegmentCompression.NONE;
  private int rawLength;

  // The current block, decompressed. Its array extends at least PADDING_BYTES past its end.
  byte[] blockBytes = EMPTY;
  int blockStart;
  int blockEnd;

  /** Reads {@code length} bytes of {@code input}, and no more. */
  public BlockReader(SegmentCodec codec, SegmentIdentity identity, InputStream input, long length)
      throws IOException {
    this(codec, identity, length, input, EMPTY, 0);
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
    chain = readPreamble();
  }

  /** Moves a reader of an array to another segment of the same output in that array. */
  void moveToSegment(SegmentIdentity next, int offset, int nextLength) throws IOException {
    identity = next;
    length = nextLength;
    position = offset;
    limit = offset + nextLength;
    summary = null;
    chain = readPreamble();
  }

  private TagChain readPreamble() throws IOException {
    requireBytes(sealer.getPreambleBytes() + 1);
    TagChain first = sealer.readChain(identity, window, position);
    position += sealer.getPreambleBytes();
    return first;
  }

  SegmentIdentity getIdentity() {
    return identity;
  }

  /**
   * Verifies the next {@code length} bytes of {@code input} without decompressing them, and writes
   * them to {@code output} as an unencrypted segment, which is never longer.
   *
   * @return the summary of the segment that was written
   */
  public static SegmentSummary copySegment(
      SegmentCodec codec, SegmentIdentity identity, InputStream input, long length, ByteSink output)
      throws IOException {
    byte[] window =
        codec.getReceiveBuffer(Math.clamp(length, 0, RECEIVE_WINDOW_BYTES) + PADDING_BYTES);
    return new BlockReader(codec, identity, length, input, window, 0).copyBlocks(output);
  }

  /** Like {@link #copySegment}, but replaces the segment at the start of a padded array. */
  public static SegmentSummary rewriteSegment(
      SegmentCodec codec, SegmentIdentity identity, byte[] bytes, int length) throws IOException {
    var reader = new BlockReader(codec, identity, bytes, 0, length);
    return reader.copyBlocks(
        reader.sealer instanceof CipherSealer ? ByteBuffer.wrap(bytes)::put : (_, _, _) -> {});
  }

  private SegmentSummary copyBlocks(ByteSink output) throws IOException {
    BlockSealer clearSealer = codec.getChecksumSealer();
    TagChain clearChain = clearSealer.createChain(identity, EMPTY);
    long copiedBytes = 0;
    while (summary == null) {
      readBlock();
      if (sealer instanceof CipherSealer) {
        clearSealer.sealBlock(clearChain, storedBytes, headerStart, payloadStart, payloadEnd);
      }
      int blockLength = payloadEnd + clearSealer.getTagBytes() - headerStart;
      output.writeBytes(storedBytes, headerStart, blockLength);
      copiedBytes += blockLength;
    }
    return new SegmentSummary(
        copiedBytes,
        summary.recordCount(),
        summary.digest(),
        summary.correction(),
        summary.maxKeyLength(),
        summary.maxDecodedLength());
  }

  /** Advances to the next block that is not empty, or returns false at the end of the segment. */
  boolean nextBlock() throws IOException {
    BlockArena.Block block = blocksDecodedAhead == null ? null : blocksDecodedAhead.poll();
    if (block == null) {
      return decodeNextBlock();
    }
    setBlock(block.page(), block.offset(), block.length());
    return true;
  }

  /** Decodes as many blocks as {@code arena} takes. Call it once, before any block is read. */
  public void decodeAhead(BlockArena arena) throws IOException {
    Queue<BlockArena.Block> blocks = new ArrayDeque<>();
    while (arena.tryReserveBlock() && decodeNextBlock()) {
      blocks.add(arena.addBlock(blockBytes, blockStart, blockEnd - blockStart));
    }
    blocksDecodedAhead = blocks;
    decoded = EMPTY;
    setBlock(EMPTY, 0, 0);
  }

  private boolean decodeNextBlock() throws IOException {
    while (summary == null) {
      readBlock();
      if (rawLength > 0) {
        decodeBlock();
        return true;
      }
    }
    return false;
  }

  /** Returns the stored summary, once {@link #nextBlock} has returned false. */
  SegmentSummary getSummary() {
    return Objects.requireNonNull(summary);
  }

  CorruptSegmentException createException(String problem) {
    return new CorruptSegmentException("The " + length + "-byte " + identity + " " + problem);
  }

  private void readBlock() throws IOException {
    int start = position;
    long header = readVarint();
    SegmentCompression storedCompression =
        SegmentCompression.findByCode((int) header & (BlockWriter.LAST_BLOCK_FLAG - 1));
    long storedLength = header >>> BlockWriter.LENGTH_SHIFT;
    long decodedLength = storedCompression == SegmentCompression.NONE ? storedLength : readVarint();
    if (storedCompression == null || decodedLength > BLOCK_BYTES || storedLength > decodedLength) {
      throw createException("has an invalid block header");
    }
    compression = storedCompression;
    rawLength = (int) decodedLength;
    if (compression != SegmentCompression.NONE) {
      maxDecodedLength = Math.max(maxDecodedLength, rawLength);
    }
    boolean isLast = (header & BlockWriter.LAST_BLOCK_FLAG) != 0;
    long recordCount = isLast ? readVarint() : 0;
    int maxKeyLength = isLast ? (int) readVarint() : 0;
    int headerLength =
        position - start + (isLast ? BlockWriter.getTrailingHeaderBytes(identity) : 0);
    position = start;
    requireBytes(headerLength + (int) storedLength + sealer.getTagBytes());
    verifyBlock(headerLength, (int) storedLength);
    if (isLast) {
      if (position != limit || unreadBytes != 0) {
        throw createException("has bytes after its last block");
      }
      long digest = ByteArrays.getLong(storedBytes, payloadStart - Long.BYTES);
      summary =
          new SegmentSummary(
              length, recordCount, digest, readCorrection(), maxKeyLength, maxDecodedLength);
    }
  }

  private ShuffleTotals readCorrection() {
    int offset = payloadStart - BlockWriter.getTrailingHeaderBytes(identity);
    return identity.isMerged()
        ? new ShuffleTotals(
            ByteArrays.getLong(storedBytes, offset),
            ByteArrays.getLong(storedBytes, offset + Long.BYTES),
            ByteArrays.getLong(storedBytes, offset + 2 * Long.BYTES))
        : ShuffleTotals.ZERO;
  }

  /** Verifies and decrypts the block at the position, and moves past it. */
  private void verifyBlock(int headerLength, int storedLength) throws CorruptSegmentException {
    if (sealer instanceof CipherSealer) {
      storedBytes =
          codec.getTransientBuffer(headerLength + storedLength + BlockSealer.MAX_TAG_BYTES);
      headerStart = 0;
      System.arraycopy(window, position, storedBytes, 0, headerLength);
    } else {
      storedBytes = window;
      headerStart = position;
    }
    payloadStart = headerStart + headerLength;
    payloadEnd = payloadStart + storedLength;
    int end = position + headerLength + storedLength;
    if (!sealer.openBlock(chain, window, position, position + headerLength, end, storedBytes)) {
      throw createException(
          "fails its checksum at offset " + (length - unreadBytes - (limit - position)));
    }
    position = end + sealer.getTagBytes();
  }

  private void decodeBlock() throws CorruptSegmentException {
    // A decrypted block is in a buffer that other readers share.
    if (compression == SegmentCompression.NONE && !(sealer instanceof CipherSealer)) {
      setBlock(storedBytes, payloadStart, rawLength);
      return;
    }
    if (decoded.length < rawLength + PADDING_BYTES) {
      decoded = new byte[rawLength + PADDING_BYTES];
    }
    int storedLength = payloadEnd - payloadStart;
    if (codec.decompressBlock(compression, storedBytes, payloadStart, storedLength, decoded)
        != rawLength) {
      throw createException("has a block that does not decompress to " + rawLength + " bytes");
    }
    setBlock(decoded, 0, rawLength);
  }

  private void setBlock(byte[] bytes, int offset, int blockLength) {
    blockBytes = bytes;
    blockStart = offset;
    blockEnd = offset + blockLength;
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
      if (availableBytes + missingBytes > window.length - PADDING_BYTES) {
        // The slack lets later blocks, whose lengths vary a little, use the same array.
        int capacity = Math.min(WINDOW_BYTES, byteCount + byteCount / 64 + LOOKAHEAD_BYTES);
        window = Arrays.copyOfRange(window, position, position + capacity + PADDING_BYTES);
      } else {
        System.arraycopy(window, position, window, 0, availableBytes);
      }
      position = 0;
      limit = availableBytes;
      while (limit < availableBytes + missingBytes) {
        int count =
            input.read(
                window, limit, (int) Math.min(unreadBytes, window.length - PADDING_BYTES - limit));
        if (count < 0) {
          throw new EOFException("The input ended within the " + length + "-byte " + identity);
        }
        limit += count;
        unreadBytes -= count;
      }
    }
  }
}
