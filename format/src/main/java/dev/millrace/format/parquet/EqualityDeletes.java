package dev.millrace.format.parquet;

import dev.millrace.api.Text;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.filter.NestedColumn;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.SchemaException;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.TableField;
import dev.millrace.storage.TableFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the equality delete files that have the same fields. A null equals a null. Its memory is
 * bounded: it reads the data file's key columns once for each part of the deleted keys.
 */
final class EqualityDeletes {
  private static final long MAX_KEY_BYTES = 32 << 20;

  /** An estimate for a value's objects and its share of the hash set. */
  private static final int VALUE_OVERHEAD_BYTES = 96;

  private final ParquetFile file;
  private final TableFile table;
  private final RowSelection selection;
  private final List<List<String>> paths = new ArrayList<>();
  private final Set<List<String>> droppedPaths = new HashSet<>();
  private final Set<@Nullable Object> keys = new HashSet<>();
  private long keyBytes;

  EqualityDeletes(
      ParquetFile file, TableFile table, List<Integer> fieldIds, RowSelection selection) {
    this.file = file;
    this.selection = selection;
    List<TableField> schema = new ArrayList<>(table.schema());
    for (int id : fieldIds) {
      List<String> path = findPath(table.schema(), id);
      if (path.isEmpty()) { // Deletes still apply after their column was dropped.
        path = List.of("dropped field " + id);
        droppedPaths.add(path);
        schema.add(
            new TableField(id, path.getFirst(), ColumnBinder.ANY_TYPE, null, List.of(), List.of()));
      }
      paths.add(path);
    }
    this.table = new TableFile(schema, table.partitionValues(), List.of());
  }

  void applyFiles(ObjectStore storage, List<InputFile> deleteFiles) throws IOException {
    for (InputFile input : deleteFiles) {
      try {
        addKeys(new ParquetFile(input, storage.openPinnedFile(input)));
      } catch (InvalidParquetException e) {
        throw ParquetFile.createFailure(input.path(), "", e);
      }
    }
    removeRows();
  }

  private void addKeys(ParquetFile deletes) throws IOException {
    var binder = ColumnBinder.forTable(deletes, table);
    List<NestedColumn> columns = bindKey(binder, true);
    try (var cursor =
        new ColumnCursor(
            binder,
            deletes.listGroups(0, deletes.input.length()),
            _ -> null,
            ColumnCursor.BUFFER_BYTES / 4)) {
      while (cursor.advance()) {
        for (int row = 0; row < cursor.getRowCount(); row++) {
          keys.add(readKey(deletes, columns, row, true));
        }
        if (keyBytes > MAX_KEY_BYTES) {
          removeRows();
        }
      }
    }
  }

  private void removeRows() throws IOException {
    if (keys.isEmpty()) {
      return;
    }
    var binder = ColumnBinder.forTable(file, table);
    List<NestedColumn> columns = bindKey(binder, false);
    try (var cursor =
        new ColumnCursor(
            binder, selection.groups, selection::findRows, ColumnCursor.BUFFER_BYTES / 4)) {
      while (cursor.advance()) {
        for (int row = 0; row < cursor.getRowCount(); row++) {
          if (keys.contains(readKey(file, columns, row, false))) {
            selection.removeRow(cursor.getGroup(), cursor.getFirstRow() + row);
          }
        }
      }
    }
    keys.clear();
    keyBytes = 0;
  }

  private List<NestedColumn> bindKey(ColumnBinder binder, boolean isDeleteFile)
      throws SchemaException {
    List<NestedColumn> columns = new ArrayList<>();
    for (List<String> path : paths) {
      Field field = NestedColumn.createField(path, DataType.Kind.ANY);
      var column = new NestedColumn(binder.bindFields(List.of(field)).getFirst(), path.size());
      BatchColumn leaf = column.getLeaf();
      // The default and any promotion of a dropped column are unknown.
      boolean isDropped = droppedPaths.contains(path);
      if ((leaf instanceof TableConstant && (isDeleteFile || isDropped))
          || (leaf instanceof FloatingPointColumn && isDropped)
          || leaf instanceof GroupColumn) {
        throw new SchemaException(
            binder.file.input.path().toString(),
            "an equality delete on the column %s, which the file lacks or stores as an unsupported type, cannot be applied"
                .formatted(String.join(".", path)));
      }
      columns.add(column);
    }
    return columns;
  }

  private @Nullable Object readKey(
      ParquetFile source, List<NestedColumn> columns, int row, boolean isRetained)
      throws SchemaException {
    try {
      if (columns.size() == 1) {
        return readValue(columns.getFirst(), row, isRetained);
      }
      List<@Nullable Object> values = new ArrayList<>(columns.size());
      for (NestedColumn column : columns) {
        values.add(readValue(column, row, isRetained));
      }
      return values;
    } catch (IllegalArgumentException e) {
      throw new SchemaException(
          source.input.path().toString(), "an equality delete needs the " + e.getMessage());
    }
  }

  private @Nullable Object readValue(NestedColumn column, int row, boolean isRetained) {
    Object value = column.isNull(row) ? null : column.getLeaf().getObject(row);
    if (isRetained) {
      keyBytes +=
          VALUE_OVERHEAD_BYTES
              + (value instanceof Text text
                  ? text.getByteCount()
                  : value instanceof byte[] bytes ? bytes.length : 0);
    }
    return switch (value) {
      case Text text -> isRetained ? text.copy() : text;
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case BigDecimal decimal -> decimal.stripTrailingZeros();
      case LocalDate date -> date.atStartOfDay().toInstant(ZoneOffset.UTC);
      case null, default -> value;
    };
  }

  private static List<String> findPath(List<TableField> fields, int id) {
    for (TableField field : fields) {
      List<String> path =
          new ArrayList<>(
              field.type().equals("struct") ? findPath(field.children(), id) : List.of());
      if (field.id() == id || !path.isEmpty()) {
        path.addFirst(field.name());
        return path;
      }
    }
    return List.of();
  }
}
