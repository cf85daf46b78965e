package dev.millrace.format.parquet;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.filter.InputFilter;
import dev.millrace.format.parquet.ParquetFile.Group;
import dev.millrace.format.record.FilterCount;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.storage.DeleteFile;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.TableFile;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.predicate.ColumnPath;
import dev.millrace.table.predicate.Literal;
import dev.millrace.table.predicate.RowPredicate;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Removes the rows that an Iceberg table has deleted from the selection of a data file's range. */
final class TableDeletes {
  private static final int VECTOR_MAGIC = 0xD1D33964;

  /** The length and the magic number precede a vector, and a checksum follows it. */
  private static final int VECTOR_FRAME_BYTES = 3 * Integer.BYTES;

  private static final int MAX_VECTOR_BYTES = 1 << 30;

  private static final Projection POSITION_COLUMNS =
      new Projection(
          List.of(Field.of("pos", DataType.Kind.LONG), Field.of("file_path", DataType.Kind.TEXT)),
          false);

  private final ObjectStore storage;
  private final ParquetFile file;
  private final TableFile table;
  private final RowSelection selection;
  private final long[] firstRowIndexes;

  TableDeletes(ObjectStore storage, ParquetFile file, TableFile table, RowSelection selection) {
    this.storage = storage;
    this.file = file;
    this.table = table;
    this.selection = selection;
    firstRowIndexes = selection.groups.stream().mapToLong(Group::firstRowIndex).toArray();
  }

  void applyDeletes() throws IOException {
    long rowCount = selection.countRows();
    if (rowCount == 0) {
      return;
    }
    Map<List<Integer>, List<InputFile>> equalityFiles = new LinkedHashMap<>();
    for (DeleteFile deletes : table.deleteFiles()) {
      switch (deletes) {
        case DeleteFile.Positions positions -> applyPositions(positions);
        case DeleteFile.Vector vector -> applyVector(vector);
        case DeleteFile.Equality(InputFile rows, List<Integer> fieldIds) ->
            equalityFiles.computeIfAbsent(fieldIds, _ -> new ArrayList<>()).add(rows);
      }
    }
    for (Map.Entry<List<Integer>, List<InputFile>> files : equalityFiles.entrySet()) {
      new EqualityDeletes(file, table, files.getKey(), selection)
          .applyFiles(storage, files.getValue());
    }
    selection.filter.addCount(FilterCount.DELETED_ROWS, rowCount - selection.countRows());
  }

  private void applyPositions(DeleteFile.Positions deletes) throws IOException {
    var isThisFile =
        new RowPredicate.Comparison(
            new ColumnPath(List.of("file_path")),
            RowPredicate.Operator.EQUAL,
            new Literal.Text(deletes.dataFileLocation()));
    var range = new InputSplit.Range(deletes.file(), 0, deletes.file().length());
    try (var reader =
        ParquetReader.open(storage, range, POSITION_COLUMNS, InputFilter.of(isThisFile))) {
      for (RowBatch batch = reader.readNext(); batch != null; batch = reader.readNext()) {
        int[] rows = batch.getSelectedRows();
        BatchColumn positions = batch.getRecordColumn().getChild(0);
        for (int index = 0; index < batch.getSelectedCount(); index++) {
          removePosition(positions.getLong(rows == null ? index : rows[index]));
        }
      }
    } catch (IllegalArgumentException e) {
      throw createFailure(deletes, String.valueOf(e.getMessage()));
    }
  }

  private void applyVector(DeleteFile.Vector deletes) throws IOException {
    long length = deletes.contentBytes();
    if (length < VECTOR_FRAME_BYTES + Long.BYTES
        || length > MAX_VECTOR_BYTES
        || deletes.contentOffset() < 0
        || deletes.contentOffset() > deletes.file().length() - length) {
      throw createFailure(deletes, "the table locates a deletion vector outside it");
    }
    byte[] bytes =
        Footer.readRange(
            storage.openPinnedFile(deletes.file()), deletes.contentOffset(), (int) length);
    var blob = ByteBuffer.wrap(bytes);
    var checksum = new CRC32();
    checksum.update(bytes, Integer.BYTES, bytes.length - 2 * Integer.BYTES);
    if (blob.getInt() != bytes.length - 2 * Integer.BYTES
        || blob.getInt() != VECTOR_MAGIC
        || blob.getInt(bytes.length - Integer.BYTES) != (int) checksum.getValue()) {
      throw createFailure(deletes, "a deletion vector does not match its length or checksum");
    }
    // Each bitmap follows the upper half of its positions.
    var bitmaps =
        new DataInputStream(
            new ByteArrayInputStream(bytes, blob.position(), bytes.length - VECTOR_FRAME_BYTES));
    try {
      for (long count = Long.reverseBytes(bitmaps.readLong()); count > 0; count--) {
        long upperHalf = (long) Integer.reverseBytes(bitmaps.readInt()) << Integer.SIZE;
        var bitmap = new RoaringBitmap();
        bitmap.deserialize(bitmaps);
        for (IntIterator lowerHalves = bitmap.getIntIterator(); lowerHalves.hasNext(); ) {
          removePosition(upperHalf | Integer.toUnsignedLong(lowerHalves.next()));
        }
      }
    } catch (IOException _) {
      throw createFailure(deletes, "a deletion vector is malformed");
    }
  }

  /** Ignores a position in another range. */
  private void removePosition(long position) {
    int index = Arrays.binarySearch(firstRowIndexes, position);
    if (index != -1) {
      Group group = selection.groups.get(index >= 0 ? index : -index - 2);
      if (position - group.firstRowIndex() < group.getRowCount()) {
        selection.removeRow(group, position - group.firstRowIndex());
      }
    }
  }

  private static StorageException createFailure(DeleteFile deletes, String problem) {
    return new StorageException("Cannot read " + deletes.file().path() + ": " + problem);
  }
}
