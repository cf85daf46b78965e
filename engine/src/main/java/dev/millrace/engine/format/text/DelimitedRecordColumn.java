package dev.millrace.engine.format.text;

import dev.millrace.engine.program.TextLayout;
import dev.millrace.engine.program.TextLayout.DecimalSeparator;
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
            .bindColumns(
                fields,
                (field, index) ->
                    createColumn(
                        field, new CellColumn(field, cursor, index), header.decimalSeparator())));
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
  private static Column createColumn(Field field, CellColumn cell, DecimalSeparator separator) {
    if (field.kind().isNumeric() && separator != DecimalSeparator.POINT) {
      return new LocalizedNumberColumn(cell, separator);
    }
    return field.children().isEmpty() ? cell : JsonColumn.ofText(field, cell);
  }
}
