package dev.millrace.format.parquet.writer;

import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.RowWriter;
import dev.millrace.format.encoding.TableSchema;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.writer.OutputCompression;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Writes one Parquet file, holding the pages of one row group. */
public final class ParquetWriter implements RowWriter {
  private static final byte[] MAGIC = {'P', 'A', 'R', '1'};

  /** Counts dictionaries too. Longer column chunks waste less of a disk's read-ahead. */
  private static final int MAX_ROW_GROUP_BYTES = 64 << 20;

  private static final int MAX_ROW_GROUP_ROW_COUNT = 1 << 20;

  /** Names no real version, so that a later release can write the same bytes. */
  private static final String WRITER_NAME = "millrace version 1 (build 1)";

  /** Holds pages until their row group ends. */
  public interface PageStore {
    /** Returns a supplier of {@code page}, which may be called once. */
    Supplier<byte[]> storePage(byte[] page);
  }

  private final RowSink file;
  private final RowShredder shredder;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private long fileOffset;
  private int bufferedRowCount;

  /**
   * Starts a file.
   *
   * @param compression of the pages
   * @throws IllegalArgumentException if Parquet cannot hold the schema
   */
  public ParquetWriter(
      TableSchema schema, OutputCompression compression, RowSink file, PageStore store) {
    this(schema, null, compression, file, store);
  }

  /**
   * With a {@code binding}, starts a data file that has an Iceberg table's names, IDs and types.
   */
  public ParquetWriter(
      TableSchema schema,
      @Nullable TableBinding binding,
      OutputCompression compression,
      RowSink file,
      PageStore store) {
    this.file = file;
    shredder = new RowShredder(schema, binding, new PageEncoder(compression, store));
    writeBytes(MAGIC);
  }

  @Override
  public void writeRow(EncodedRow row) {
    shredder.shredRow(row);
    long bufferedBytes = 0;
    for (ChunkWriter leaf : shredder.leaves) {
      bufferedBytes += leaf.endRow();
    }
    if (++bufferedRowCount == MAX_ROW_GROUP_ROW_COUNT || bufferedBytes >= MAX_ROW_GROUP_BYTES) {
      finishRowGroup();
    }
  }

  @Override
  public void finish() {
    if (bufferedRowCount > 0) {
      finishRowGroup();
    }
    long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    var metadata =
        new FileMetaData(1, shredder.elements, rowCount, rowGroups)
            .setCreated_by(WRITER_NAME)
            .setColumn_orders(
                Collections.nCopies(
                    shredder.leaves.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    var footer = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(metadata, footer);
    } catch (IOException e) {
      throw new UncheckedIOException(e); // A stream in memory does not fail.
    }
    writeBytes(footer.toByteArray());
    writeBytes(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(footer.size())
            .array());
    writeBytes(MAGIC);
  }

  private void finishRowGroup() {
    long startOffset = fileOffset;
    List<ColumnChunk> chunks = new ArrayList<>();
    for (ChunkWriter leaf : shredder.leaves) {
      chunks.add(leaf.finishChunk(fileOffset, this::writeBytes));
    }
    long uncompressedBytes =
        chunks.stream().mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size()).sum();
    rowGroups.add(
        new RowGroup(chunks, uncompressedBytes, bufferedRowCount)
            .setFile_offset(startOffset)
            .setTotal_compressed_size(fileOffset - startOffset));
    file.writeRows(MAGIC, 0, 0, bufferedRowCount);
    bufferedRowCount = 0;
  }

  private void writeBytes(byte[] bytes) {
    file.writeRows(bytes, 0, bytes.length, 0);
    fileOffset += bytes.length;
  }
}
