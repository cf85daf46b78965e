package dev.millrace.engine.format.text;

import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.table.Column;
import dev.millrace.engine.table.ColumnNames;
import dev.millrace.engine.table.Field;
import dev.millrace.engine.table.SchemaException;
import dev.millrace.storage.StoragePath;
import java.util.List;

/** The records of a CSV or TSV file with a header. */
final class DelimitedRecordColumn extends BlockColumn {
  private final FieldCursor cursor;

  private DelimitedRecordColumn(FieldCursor cursor, List<Column> children) {
    super(children);
    this.cursor = cursor;
  }

  static DelimitedRecordColumn bindFields(
      StoragePath file, TextLayout layout, TextLayout.Header header, List<Field> fields)
      throws SchemaException {
    var cursor = new FieldCursor(layout);
    return new DelimitedRecordColumn(
        cursor,
        new ColumnNames(file, header.names(), true)
            .bindColumns(fields, (field, index) -> createColumn(field, cursor, index)));
  }

  @Override
  void startBlock(LineBlock block) {
    cursor.startBlock(block);
  }

  @Override
  public void checkRecord(int row) {
    cursor.moveToLine(row);
  }

  /** A cell holds a list or a record as JSON. */
  private static Column createColumn(Field field, FieldCursor cursor, int index) {
    var cell = new CellColumn(field, cursor, index);
    return field.children().isEmpty() ? cell : JsonColumn.ofText(field, cell);
  }
}
