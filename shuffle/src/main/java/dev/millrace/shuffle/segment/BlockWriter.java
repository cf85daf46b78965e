package dev.millrace.shuffle.segment;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.ByteSink;
import java.util.Arrays;

/** Compresses, seals and appends the blocks of consecutive segments. */
final class BlockWriter {
  /** The space that a block's array must have before the block, for the longest header. */
  static final int HEADER_BYTES = 56;

  // A header's first varint is the stored length, this flag and the code of the compression.
  static final int LENGTH_SHIFT = 3;
  static final int LAST_BLOCK_FLAG = 4;

  /** Compressing a shorter block costs more time than sending the bytes that it saves. */
  private static final int MIN_COMPRESSED_BLOCK_BYTES = 256;

  /** Zstandard builds entropy tables for each block, which takes about 10 microseconds. */
  private static final int MIN_ZSTD_BLOCK_BYTES = 8 << 10;

  /** A segment's last block, which cannot be sealed until the map's digest is known. */
  final class LastBlock {
    private final TagChain segmentChain = chain;
    private final int headerStart = unwrittenPreambleBytes;
    private final int payloadStart = headerStart + HEADER_BYTES - start;
    private final byte[] bytes = new byte[headerStart + end - start + sealer.getTagBytes()];

    /** A segment's only block includes the preamble. */
    private LastBlock() {
      System.arraycopy(preamble, 0, bytes, 0, headerStart);
      System.arraycopy(encoded, start, bytes, headerStart, end - start);
    }

    int getLength() {
      return bytes.length;
    }

    /** Completes the header of a merged segment. */
    void setCorrection(ShuffleTotals correction) {
      int offset = payloadStart - getTrailingHeaderBytes(segmentChain.identity);
      ByteArrays.setLong(bytes, offset, correction.recordCount());
      ByteArrays.setLong(bytes, offset + Long.BYTES, correction.byteCount());
      ByteArrays.setLong(bytes, offset + 2 * Long.BYTES, correction.checksum());
    }

    /** Returns the stored form. Call it once only, because it uses up a nonce. */
    byte[] sealBlock(long digest) {
      ByteArrays.setLong(bytes, payloadStart - Long.BYTES, digest);
      sealer.sealBlock(
          segmentChain, bytes, headerStart, payloadStart, bytes.length - sealer.getTagBytes());
      return bytes;
    }
  }

  private final SegmentCodec codec;
  private final ByteSink output;
  private final BlockSealer sealer;
  private final byte[] header = new byte[HEADER_BYTES];
  private final byte[] preamble;
  private int unwrittenPreambleBytes;
  private TagChain chain;

  // The header and payload of the block that is being written.
  private byte[] encoded = header;
  private int start;
  private int end;

  /** Starts the first segment. */
  BlockWriter(SegmentCodec codec, ByteSink output, SegmentIdentity identity) {
    this.codec = codec;
    this.output = output;
    sealer = codec.getSealer(identity);
    preamble = new byte[sealer.getPreambleBytes()];
    chain = createChain(identity);
  }

  /** Returns the length of the fixed-width fields that end the header of a last block. */
  static int getTrailingHeaderBytes(SegmentIdentity identity) {
    return (identity.isMerged() ? 4 : 1) * Long.BYTES;
  }

  void startSegment(SegmentIdentity identity) {
    chain = createChain(identity);
  }

  private TagChain createChain(SegmentIdentity identity) {
    unwrittenPreambleBytes = preamble.length;
    return sealer.createChain(identity, preamble);
  }

  /** Writes the {@code length} bytes at {@link #HEADER_BYTES}, and overwrites {@code block}. */
  void writeBlock(byte[] block, int length) {
    output.writeBytes(preamble, 0, unwrittenPreambleBytes);
    unwrittenPreambleBytes = 0;
    prependHeader(encodePayload(block, length, 0));
    sealer.sealBlock(chain, encoded, start, HEADER_BYTES, end);
    output.writeBytes(encoded, start, end + sealer.getTagBytes() - start);
  }

  /** Ends a segment with a block, possibly empty, that the caller has to seal and write. */
  LastBlock createLastBlock(byte[] block, int length, long recordCount, int maxKeyLength) {
    int headerLength = encodePayload(block, length, LAST_BLOCK_FLAG);
    headerLength = ByteArrays.writeVarint(header, headerLength, recordCount);
    headerLength = ByteArrays.writeVarint(header, headerLength, maxKeyLength);
    Arrays.fill(header, headerLength, HEADER_BYTES, (byte) 0);
    prependHeader(headerLength + getTrailingHeaderBytes(chain.identity));
    return new LastBlock();
  }

  /** Compresses a block if that pays, and starts its header; returns the header's length so far. */
  private int encodePayload(byte[] block, int length, int flags) {
    SegmentCompression compression = chooseCompression(length);
    if (compression != SegmentCompression.NONE) {
      encoded =
          codec.getTransientBuffer(
              HEADER_BYTES + SegmentCodec.MAX_COMPRESSED_BYTES + BlockSealer.MAX_TAG_BYTES);
      int storedLength =
          codec.compressBlock(compression, block, HEADER_BYTES, length, encoded, HEADER_BYTES);
      if (storedLength < length) {
        return ByteArrays.writeVarint(
            header, startHeader(storedLength, flags | compression.getCode()), length);
      }
    }
    encoded = block;
    return startHeader(length, flags);
  }

  private SegmentCompression chooseCompression(int length) {
    if (length < MIN_COMPRESSED_BLOCK_BYTES || !codec.isCompressionEnabled()) {
      return SegmentCompression.NONE;
    }
    return length < MIN_ZSTD_BLOCK_BYTES ? SegmentCompression.LZ4 : codec.getCompression();
  }

  private int startHeader(int storedLength, int flags) {
    end = HEADER_BYTES + storedLength;
    return ByteArrays.writeVarint(header, 0, ((long) storedLength << LENGTH_SHIFT) | flags);
  }

  private void prependHeader(int headerLength) {
    start = HEADER_BYTES - headerLength;
    System.arraycopy(header, 0, encoded, start, headerLength);
  }
}
