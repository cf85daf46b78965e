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

  /** A block ends with its content length, its record count and whether it is delta-encoded. */
  static final int BLOCK_TRAILER_BYTES = 2 * Integer.BYTES + 1;

  private static final int BLOCK_BYTES = 256 << 10;
  private static final int MAX_LENGTH_BYTES = 5;
  private static final int COMPRESSION_LEVEL = 1;

  /**
   * Deltas have few matches. With these parameters Zstandard hardly searches, and codes entropy.
   */
  private static final int DELTA_HASH_BITS = 8;

  private static final int DELTA_MIN_MATCH_BYTES = 7;

  private final RowSink file;
  private final boolean keepsKeys;
  private final List<Long> blockOffsets = new ArrayList<>();
  private byte[] content = new byte[BLOCK_BYTES];
  private byte[] deltas = {};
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

  /** Returns the least length of the block without deltas. */
  private int getPlainLength() {
    return offsets[2 * recordCount] + 2 * recordCount;
  }

  private void flushBlock() {
    int deltaLength = tryEncodeDeltas();
    boolean hasDeltas = deltaLength > 0;
    int blockLength = (hasDeltas ? deltaLength : appendLengths()) + BLOCK_TRAILER_BYTES;
    byte[] block = hasDeltas ? deltas : content;
    ByteBuffer.wrap(block)
        .position(blockLength - BLOCK_TRAILER_BYTES)
        .putInt(offsets[2 * recordCount])
        .putInt(recordCount)
        .put((byte) (hasDeltas ? 1 : 0));
    frame = reserveBytes(frame, (int) Zstd.compressBound(blockLength));
    int frameLength;
    try (var compressor = new ZstdCompressCtx()) {
      compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true).setContentSize(true);
      if (hasDeltas) {
        compressor.setHashLog(DELTA_HASH_BITS).setMinMatch(DELTA_MIN_MATCH_BYTES);
      }
      frameLength = compressor.compressByteArray(frame, 0, frame.length, block, 0, blockLength);
    }
    file.writeRows(frame, 0, frameLength, recordCount);
    blockOffsets.add(fileLength);
    fileLength += frameLength;
    recordCount = 0;
  }

  /**
   * Returns the length of the {@link #deltas}, or 0 as soon as they save less than a third of the
   * records so far. Zstandard's own search then compresses better.
   */
  private int tryEncodeDeltas() {
    if (getPlainLength() > 2 * BLOCK_BYTES) {
      return 0;
    }
    deltas = reserveBytes(deltas, 3 * BLOCK_BYTES);
    var codec = new DeltaCodec(content, offsets, deltas);
    int length = 0;
    for (int index = 0; index < recordCount; index++) {
      length = codec.encodeRecord(index, length);
      int plainLength = offsets[2 * index + 2] + 2 * (index + 1);
      if (plainLength >= BLOCK_BYTES / 32 && 3 * length > 2 * plainLength) {
        return 0;
      }
    }
    return length;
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
