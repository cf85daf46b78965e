package dev.millrace.engine.segment;

import dev.millrace.engine.memory.ByteArrays;

/** Compresses, seals and appends the blocks and the trailer of one segment. */
final class BlockWriter {
  /** The space that a block's array must have before the block, for its header. */
  static final int HEADER_BYTES = 8;

  /** The end marker, two varints and the digest. */
  static final int MAX_TRAILER_BYTES = 1 + 10 + 5 + Long.BYTES;

  /** Compressing a shorter block costs more time than sending the bytes that it saves. */
  private static final int MIN_COMPRESSED_BLOCK_BYTES = 256;

  /** Zstandard builds entropy tables for each block, which takes about 10 microseconds. */
  private static final int MIN_ZSTD_BLOCK_BYTES = 8 << 10;

  private final SegmentCodec codec;
  private final ByteSink output;
  private final UnitSealer sealer;
  private final TagChain chain;
  private final byte[] unitBuffer;
  private long recordCount;
  private int maxKeyLength;

  /**
   * Starts a segment.
   *
   * @param unitBuffer from {@link #createUnitBuffer}; the writers of one file may share it
   */
  BlockWriter(SegmentCodec codec, ByteSink output, SegmentIdentity identity, byte[] unitBuffer) {
    this.codec = codec;
    this.output = output;
    this.unitBuffer = unitBuffer;
    sealer = codec.getSealer(identity);
    chain = sealer.createChain(identity, unitBuffer);
    if (sealer.getPreambleBytes() > 0) {
      output.writeBytes(unitBuffer, 0, sealer.getPreambleBytes());
    }
  }

  static byte[] createUnitBuffer() {
    return new byte[MAX_TRAILER_BYTES + UnitSealer.MAX_TAG_BYTES];
  }

  /** Writes the {@code length} bytes at {@link #HEADER_BYTES}, and overwrites {@code block}. */
  void writeBlock(byte[] block, int length) {
    SegmentCompression compression = chooseCompression(length);
    if (compression != SegmentCompression.NONE) {
      byte[] compressed =
          codec.getTransientBuffer(
              HEADER_BYTES + SegmentCodec.MAX_COMPRESSED_BYTES + UnitSealer.MAX_TAG_BYTES);
      int storedLength =
          codec.compressBlock(compression, block, HEADER_BYTES, length, compressed, HEADER_BYTES);
      if (storedLength < length) {
        int headerLength =
            ByteArrays.writeVarint(unitBuffer, 0, (long) storedLength << 2 | compression.getCode());
        headerLength = ByteArrays.writeVarint(unitBuffer, headerLength, length);
        writeUnit(compressed, headerLength, storedLength);
        return;
      }
    }
    writeUnit(block, ByteArrays.writeVarint(unitBuffer, 0, (long) length << 2), length);
  }

  /** Ends the blocks, and returns the length of the trailer that must follow them. */
  int endBlocks(long recordCount, int maxKeyLength) {
    this.recordCount = recordCount;
    this.maxKeyLength = maxKeyLength;
    return encodeTrailer(0) + sealer.getTagBytes();
  }

  /** Seals the trailer, once, when the digest of the map's whole output is known. */
  void writeTrailer(long digest, ByteSink target) {
    int length = encodeTrailer(digest);
    sealer.sealUnit(chain, unitBuffer, 0, length, length);
    target.writeBytes(unitBuffer, 0, length + sealer.getTagBytes());
  }

  private SegmentCompression chooseCompression(int length) {
    SegmentCompression preferred = codec.getCompression();
    if (preferred == SegmentCompression.NONE || length < MIN_COMPRESSED_BLOCK_BYTES) {
      return SegmentCompression.NONE;
    }
    return length < MIN_ZSTD_BLOCK_BYTES ? SegmentCompression.LZ4 : preferred;
  }

  private int encodeTrailer(long digest) {
    unitBuffer[0] = 0;
    int offset = ByteArrays.writeVarint(unitBuffer, 1, recordCount);
    offset = ByteArrays.writeVarint(unitBuffer, offset, maxKeyLength);
    ByteArrays.setLong(unitBuffer, offset, digest);
    return offset + Long.BYTES;
  }

  private void writeUnit(byte[] bytes, int headerLength, int payloadLength) {
    int start = HEADER_BYTES - headerLength;
    System.arraycopy(unitBuffer, 0, bytes, start, headerLength);
    sealer.sealUnit(chain, bytes, start, HEADER_BYTES, HEADER_BYTES + payloadLength);
    output.writeBytes(bytes, start, headerLength + payloadLength + sealer.getTagBytes());
  }
}
