package dev.millrace.format.stage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes one file of a stage's result, in the format of docs/formats.md. Its bytes depend only on
 * the records, so the splits of the next stage are the same in every run.
 */
public final class ResultWriter implements RecordSink {
  /** "MRR" and the format version. */
  static final int MAGIC = 0x4D525202;

  static final int TRAILER_BYTES = 2 * Integer.BYTES;

  /** A block ends with its content length, its record count and whether it is packed. */
  static final int BLOCK_TRAILER_BYTES = 2 * Integer.BYTES + 1;

  private static final int BLOCK_BYTES = 256 << 10;
  private static final int MAX_LENGTH_BYTES = 5;
  private static final int COMPRESSION_LEVEL = 1;

  /** Zstandard then hardly searches, and only adds its frame and checksum. */
  private static final int PACKED_COMPRESSION_LEVEL = -1000;

  private final RowSink file;
  private final boolean keepsKeys;
  private final BlockPacker packer = new BlockPacker();
  private final List<Long> blockOffsets = new ArrayList<>();
  private byte[] content = new byte[BLOCK_BYTES];
  private byte[] packed = {};
  private byte[] frame = {};

  /** Where each record's key and value start in {@link #content}, and then where the last ends. */
  private int[] offsets = new int[1 << 10];

  private int recordCount;
  private long fileLength;

  /** Creates a writer that stores each key as empty unless {@code keepsKeys}. */
  public ResultWriter(RowSink file, boolean keepsKeys) {
    this.file = file;
    this.keepsKeys = keepsKeys;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int index = 0; index < batch.getRecordCount(); index++) {
      int keyLength = keepsKeys ? batch.getKeyLength(index) : 0;
      int length = keyLength + batch.getValueLength(index);
      int start = offsets[2 * recordCount];
      if (start + length + RecordBatch.PADDING_BYTES > content.length) {
        content = reserveBytes(content, start + length);
      }
      if (2 * recordCount + 2 == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      }
      ByteArrays.copyPadded(
          batch.getBytes(), batch.getValueOffset(index) - keyLength, content, start, length);
      offsets[2 * recordCount + 1] = start + keyLength;
      offsets[2 * recordCount + 2] = start + length;
      recordCount++;
      if (getPlainLength() >= BLOCK_BYTES) {
        flushBlock();
      }
    }
  }

  /** Writes the last block and the index. */
  public void finish() {
    if (recordCount > 0) {
      flushBlock();
    }
    ByteBuffer footer = ByteBuffer.allocate(blockOffsets.size() * Long.BYTES + TRAILER_BYTES);
    blockOffsets.forEach(footer::putLong);
    footer.putInt(blockOffsets.size()).putInt(MAGIC);
    file.writeRows(footer.array(), 0, footer.capacity(), 0);
  }

  /** Returns the least length of the block unless it is packed. */
  private int getPlainLength() {
    return offsets[2 * recordCount] + 2 * recordCount;
  }

  private void flushBlock() {
    // If packing saves less than a quarter, Zstandard's search compresses much better.
    int maxPackedLength = Math.min(getPlainLength(), 2 * BLOCK_BYTES) / 4 * 3;
    packed = reserveBytes(packed, maxPackedLength);
    int packedLength =
        packer.tryPackRecords(content, offsets, recordCount, packed, maxPackedLength);
    boolean isPacked = packedLength >= 0;
    int blockLength = (isPacked ? packedLength : appendLengths()) + BLOCK_TRAILER_BYTES;
    byte[] block = isPacked ? packed : content;
    ByteBuffer.wrap(block)
        .position(blockLength - BLOCK_TRAILER_BYTES)
        .putInt(offsets[2 * recordCount])
        .putInt(recordCount)
        .put((byte) (isPacked ? 1 : 0));
    frame = reserveBytes(frame, (int) Zstd.compressBound(blockLength));
    int frameLength;
    try (var compressor = new ZstdCompressCtx()) {
      compressor.setLevel(isPacked ? PACKED_COMPRESSION_LEVEL : COMPRESSION_LEVEL);
      compressor.setChecksum(true).setContentSize(true);
      frameLength = compressor.compressByteArray(frame, 0, frame.length, block, 0, blockLength);
    }
    file.writeRows(frame, 0, frameLength, recordCount);
    blockOffsets.add(fileLength);
    fileLength += frameLength;
    recordCount = 0;
  }

  /** Appends the lengths of all keys and values to the content, and returns its new length. */
  private int appendLengths() {
    int length = offsets[2 * recordCount];
    content = reserveBytes(content, length + 2 * recordCount * MAX_LENGTH_BYTES);
    for (int index = 0; index < 2 * recordCount; index++) {
      length = ByteArrays.writeVarint(content, length, offsets[index + 1] - offsets[index]);
    }
    return length;
  }

  /** Returns {@code array} or a copy, with room for {@code length} bytes and the padding. */
  private static byte[] reserveBytes(byte[] array, int length) {
    return length + RecordBatch.PADDING_BYTES <= array.length
        ? array
        : Arrays.copyOf(array, length + length / 8 + RecordBatch.PADDING_BYTES);
  }
}
