package dev.millrace.format.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.PinnedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** Reads a file's metadata, and locates its row groups and column chunks. */
final class Footer {
  private static final byte[] MAGIC = {'P', 'A', 'R', '1'};
  private static final byte[] ENCRYPTED_MAGIC = {'P', 'A', 'R', 'E'};
  private static final byte[] BOUNDARY = "PAR1PAR1".getBytes(UTF_8);
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length;

  /** Most footers are shorter, and so take one request. */
  private static final int TAIL_BYTES = 32 << 10;

  private static final int MAX_FOOTER_BYTES = 256 << 20;

  /** Older writers put a copy of a chunk's metadata after it, without listing its length. */
  private static final int MAX_UNLISTED_BYTES = 64 << 10;

  private Footer() {}

  static FileMetaData readMetadata(PinnedFile file, long fileLength) throws IOException {
    byte[] tail = readTail(file, fileLength, (int) Math.min(fileLength, TAIL_BYTES));
    if (endsWith(tail, ENCRYPTED_MAGIC)) {
      throw new InvalidParquetException("Parquet's own encryption is not supported");
    }
    if (fileLength < MAGIC.length + TRAILER_BYTES || !endsWith(tail, MAGIC)) {
      throw new InvalidParquetException(
          Arrays.equals(readRange(file, 0, (int) Math.min(fileLength, MAGIC.length)), MAGIC)
              ? "the Parquet file is truncated: it does not end with a footer"
              : "it is not a Parquet file: it does not start with PAR1");
    }
    int length =
        ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(tail.length - TRAILER_BYTES);
    if (length <= 0 || length > Math.min(MAX_FOOTER_BYTES, fileLength - TRAILER_BYTES)) {
      throw new InvalidParquetException("the footer has the invalid length " + length);
    }
    if (length + TRAILER_BYTES > tail.length) {
      tail = readTail(file, fileLength, length + TRAILER_BYTES);
    }
    FileMetaData metadata =
        MetadataParser.parseFooter(tail, tail.length - TRAILER_BYTES - length, length);
    checkNotConcatenated(file, metadata, fileLength - TRAILER_BYTES - length);
    return metadata;
  }

  /** Returns the offset that decides which split owns {@code group}. It is within the file. */
  static long findMidpoint(RowGroup group, long fileLength) {
    long start = Long.MAX_VALUE;
    long end = 0;
    for (ColumnChunk chunk : group.getColumns()) {
      FileRange range = findRange(chunk, fileLength);
      start = Math.min(start, range.offset());
      end = Math.max(end, range.getEnd());
    }
    return end == 0 ? 0 : start + (end - start) / 2;
  }

  static FileRange findRange(ColumnChunk chunk, long fileLength) {
    ColumnMetaData metadata = chunk.getMeta_data();
    InvalidParquetException.check(
        metadata != null && (!chunk.isSetFile_path() || chunk.getFile_path().isEmpty()),
        "a column is encrypted or stored in another file");
    long start = metadata.getData_page_offset();
    // Some writers give the offset 0 for an absent dictionary.
    if (metadata.getDictionary_page_offset() > 0) {
      start = Math.min(start, metadata.getDictionary_page_offset());
    }
    long length = metadata.getTotal_compressed_size();
    InvalidParquetException.check(
        start >= 0 && start < fileLength && length >= 0 && length < fileLength - start,
        "the footer locates a column outside the file");
    return new FileRange(start, length);
  }

  /**
   * In concatenated files, the last footer's offsets fall into the first file and may be valid
   * there. The bytes that the footer does not account for are then as many as precede its own file.
   */
  private static void checkNotConcatenated(
      PinnedFile file, FileMetaData metadata, long footerOffset) throws IOException {
    long end = MAGIC.length;
    for (RowGroup group : metadata.getRow_groups()) {
      for (ColumnChunk chunk : group.getColumns()) {
        end = Math.max(end, findEnd(chunk, footerOffset + TRAILER_BYTES));
      }
    }
    long gapBytes = footerOffset - end;
    if (gapBytes > TRAILER_BYTES) {
      long start = Math.max(0, gapBytes - MAX_UNLISTED_BYTES);
      byte[] bytes = readRange(file, start, (int) (gapBytes - start) + MAGIC.length);
      InvalidParquetException.check(
          !Bytes.contains(bytes, 0, bytes.length, BOUNDARY),
          "it is a concatenation of Parquet files, which is not valid Parquet; keep them separate");
    }
  }

  /** Returns the offset after a chunk, its page indexes and its Bloom filter. */
  private static long findEnd(ColumnChunk chunk, long fileLength) {
    long chunkEnd = findRange(chunk, fileLength).getEnd();
    ColumnMetaData metadata = chunk.getMeta_data();
    return Math.max(
        Math.max(chunkEnd, metadata.getBloom_filter_offset() + metadata.getBloom_filter_length()),
        Math.max(
            chunk.getColumn_index_offset() + chunk.getColumn_index_length(),
            chunk.getOffset_index_offset() + chunk.getOffset_index_length()));
  }

  private static byte[] readTail(PinnedFile file, long fileLength, int length) throws IOException {
    return readRange(file, fileLength - length, length);
  }

  static byte[] readRange(PinnedFile file, long offset, int length) throws IOException {
    var bytes = new byte[length];
    try (InputStream input = file.openRanges(List.of(new FileRange(offset, length)))) {
      input.readNBytes(bytes, 0, length);
    }
    return bytes;
  }

  private static boolean endsWith(byte[] bytes, byte[] suffix) {
    int start = bytes.length - suffix.length;
    return start >= 0 && Arrays.equals(bytes, start, bytes.length, suffix, 0, suffix.length);
  }
}
