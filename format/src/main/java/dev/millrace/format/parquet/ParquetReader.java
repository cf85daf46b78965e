package dev.millrace.format.parquet;

import dev.millrace.format.range.RangeSource;
import dev.millrace.format.vector.NullDirectory;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.storage.FileRange;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.PinnedFile;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.manifest.InputSplit;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Reads the projected columns of the row groups whose midpoints lie in one range of a file. */
public final class ParquetReader implements RangeSource<RowBatch> {
  /** Small enough that a batch's decoded columns stay in the processor's caches. */
  static final int BATCH_ROW_COUNT = 1024;

  /** The limit on the stored bytes of all columns in memory, unless their pages are longer. */
  private static final int BUFFER_BYTES = 32 << 20;

  private static final int MIN_WINDOW_BYTES = 64 << 10;

  private record OwnedGroup(RowGroup metadata, int index, long firstRowIndex, long midpoint) {}

  private final InputSplit.Range range;
  private final PageDecompressor decompressor = new PageDecompressor();
  private final List<LeafReader> leaves;
  private final List<GroupColumn> groupColumns;
  private final ParquetBatch batch;
  private final List<OwnedGroup> rowGroups;
  private final int windowBytes;
  private final long rowCount;
  private final InputStream firstWindows;
  private int rowGroupIndex;
  private long rowIndexInGroup;
  private long finishedRowCount;

  public static ParquetReader open(
      ObjectStore storage, InputSplit.Range range, Projection projection) throws IOException {
    return open(storage, range, projection, BUFFER_BYTES);
  }

  static ParquetReader open(
      ObjectStore storage, InputSplit.Range range, Projection projection, int bufferBytes)
      throws IOException {
    try {
      return new ParquetReader(
          storage.openPinnedFile(range.file()), range, projection, bufferBytes);
    } catch (InvalidParquetException e) {
      throw createFailure(range, "", e);
    }
  }

  private ParquetReader(
      PinnedFile file, InputSplit.Range range, Projection projection, int bufferBytes)
      throws IOException {
    this.range = range;
    FileMetaData metadata = Footer.readMetadata(file, range.file().length());
    SchemaNode schema = SchemaNode.parseSchema(metadata.getSchema());
    StoragePath path = range.file().path();
    var binder =
        new ColumnBinder(
            path,
            WriterCalendar.fromMetadata(metadata),
            NullDirectory.forParquet(metadata.getCreated_by()),
            leaf ->
                new LeafReader(
                    leaf,
                    new ChunkReader(file, decompressor, path.isS3()),
                    !projection.mayRetainViews()));
    // A writer that had no rows may not have known the columns.
    boolean hasRows = metadata.getRow_groups().stream().anyMatch(group -> group.getNum_rows() != 0);
    batch =
        new ParquetBatch(
            path.toString(), hasRows ? binder.bindFields(projection.fields(), schema) : List.of());
    leaves = binder.getReaders();
    groupColumns = binder.getGroups();
    rowGroups = selectRowGroups(metadata, schema, range);
    rowCount = rowGroups.stream().mapToLong(group -> group.metadata().getNum_rows()).sum();
    windowBytes =
        Math.max(Math.min(MIN_WINDOW_BYTES, bufferBytes), bufferBytes / Math.max(1, leaves.size()));
    firstWindows = file.openRanges(listFirstWindows());
  }

  @Override
  public @Nullable RowBatch readNext() throws IOException {
    for (; rowGroupIndex < rowGroups.size(); rowGroupIndex++, rowIndexInGroup = 0) {
      if (readBatch(rowGroups.get(rowGroupIndex))) {
        return batch;
      }
    }
    return null;
  }

  @Override
  public long getProcessedBytes() {
    return finishedRowCount == rowCount
        ? range.length()
        : (long) ((double) finishedRowCount / rowCount * range.length());
  }

  @Override
  public void close() throws IOException {
    try (decompressor) {
      firstWindows.close();
      for (LeafReader leaf : leaves) {
        leaf.getChunkReader().close();
      }
    }
  }

  private static List<OwnedGroup> selectRowGroups(
      FileMetaData metadata, SchemaNode schema, InputSplit.Range range) {
    List<OwnedGroup> owned = new ArrayList<>();
    long firstRowIndex = 0;
    for (int index = 0; index < metadata.getRow_groups().size(); index++) {
      RowGroup group = metadata.getRow_groups().get(index);
      if (group.getNum_rows() != 0) {
        InvalidParquetException.check(
            group.getNum_rows() > 0 && group.getColumnsSize() == schema.getLeafCount(),
            "a row group does not match the schema");
        long midpoint = Footer.findMidpoint(group, range.file().length());
        if (midpoint >= range.offset() && midpoint - range.offset() < range.length()) {
          owned.add(new OwnedGroup(group, index, firstRowIndex, midpoint));
        }
        firstRowIndex += group.getNum_rows();
      }
    }
    InvalidParquetException.check(
        firstRowIndex >= metadata.getNum_rows(),
        "the row groups hold fewer rows than the footer counts");
    return owned;
  }

  /**
   * Returns the ranges of the shared stream, in the order of their use. Adjacent ones are joined.
   */
  private List<FileRange> listFirstWindows() {
    List<FileRange> windows = new ArrayList<>();
    for (OwnedGroup group : rowGroups) {
      for (LeafReader leaf : leaves) {
        FileRange chunk = Footer.findRange(getChunk(group, leaf), range.file().length());
        FileRange window = ChunkReader.getFirstWindow(chunk, windowBytes);
        if (!windows.isEmpty() && windows.getLast().getEnd() == window.offset()) {
          FileRange previous = windows.removeLast();
          window = new FileRange(previous.offset(), previous.length() + window.length());
        }
        windows.add(window);
      }
    }
    return windows;
  }

  /** Returns false at the end of {@code group}. */
  private boolean readBatch(OwnedGroup group) throws IOException {
    int count = (int) Math.min(BATCH_ROW_COUNT, group.metadata().getNum_rows() - rowIndexInGroup);
    int leafIndex = 0;
    try {
      for (; leafIndex < leaves.size(); leafIndex++) {
        LeafReader leaf = leaves.get(leafIndex);
        if (rowIndexInGroup == 0) {
          startChunk(leaf, getChunk(group, leaf));
        }
        if (count == 0) {
          leaf.checkChunkEnd();
        } else {
          count = Math.min(count, leaf.getAvailableRowCount());
        }
      }
      if (count == 0) {
        return false;
      }
      for (leafIndex = 0; leafIndex < leaves.size(); leafIndex++) {
        leaves.get(leafIndex).readRows(count);
      }
    } catch (InvalidParquetException e) {
      String column = leaves.get(leafIndex).leaf.path;
      throw createFailure(range, "column " + column + " of row group " + group.index() + ": ", e);
    }
    groupColumns.forEach(GroupColumn::indexBatch);
    batch.setRows(group.firstRowIndex() + rowIndexInGroup, count, group.midpoint());
    rowIndexInGroup += count;
    finishedRowCount += count;
    return true;
  }

  private void startChunk(LeafReader leaf, ColumnChunk chunk) throws IOException {
    InvalidParquetException.check(!chunk.isSetCrypto_metadata(), "it is encrypted");
    InvalidParquetException.check(
        chunk.getMeta_data().getType() == leaf.leaf.element.getType(),
        "its type differs from the schema's");
    leaf.getChunkReader()
        .startChunk(
            Footer.findRange(chunk, range.file().length()),
            chunk.getMeta_data().getCodec(),
            windowBytes,
            firstWindows);
  }

  private static ColumnChunk getChunk(OwnedGroup group, LeafReader leaf) {
    return group.metadata().getColumns().get(leaf.leaf.firstLeafIndex);
  }

  private static StorageException createFailure(
      InputSplit.Range range, String location, InvalidParquetException cause) {
    return new StorageException(
        "Cannot read " + range.file().path() + ": " + location + cause.getMessage(), cause);
  }
}
