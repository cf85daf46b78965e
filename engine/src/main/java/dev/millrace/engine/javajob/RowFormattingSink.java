package dev.millrace.engine.javajob;

import dev.millrace.engine.codec.ColumnFormatter;
import dev.millrace.engine.codec.EncodedRow;
import dev.millrace.engine.codec.Encoding;
import dev.millrace.engine.codec.RowBuffer;
import dev.millrace.engine.codec.TableSink;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.TaskContext;

/** Writes the records of a map-only job as rows. */
final class RowFormattingSink implements RecordSink {
  private final RowSink sink;
  private final ColumnFormatter keyFormatter;
  private final ColumnFormatter valueFormatter;
  private final RowBuffer rows;
  private final EncodedRow tableRow = new EncodedRow();

  RowFormattingSink(JobCode code, TaskContext context, RowSink sink) {
    this.sink = sink;
    this.rows = new RowBuffer(context);
    this.keyFormatter = code.createKeyFormatter();
    this.valueFormatter = new ColumnFormatter(code.jobClass.valueType(), Encoding.VALUE);
    if (sink instanceof TableSink table) {
      table.declareColumns(keyFormatter.getEncodedColumns(), valueFormatter.getEncodedColumns());
    }
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    for (int index = 0; index < batch.getRecordCount(); index++) {
      try {
        if (sink instanceof TableSink table) {
          table.writeRow(encodeRow(batch, index));
        } else {
          appendRow(batch, index);
        }
      } catch (IllegalArgumentException exception) {
        String key =
            keyFormatter.describeColumns(
                batch.getBytes(), batch.getKeyOffset(index), batch.getKeyLength(index));
        throw UserErrors.createRowFailure(UserErrors.quoteText(key), exception);
      }
      if (rows.isFull()) {
        flushRows();
      }
    }
  }

  void flushRows() {
    rows.flushTo(sink);
  }

  private EncodedRow encodeRow(RecordBatch batch, int index) {
    tableRow.clear();
    keyFormatter.addColumns(
        batch.getBytes(), batch.getKeyOffset(index), batch.getKeyLength(index), tableRow);
    valueFormatter.addColumns(
        batch.getBytes(), batch.getValueOffset(index), batch.getValueLength(index), tableRow);
    return tableRow;
  }

  private void appendRow(RecordBatch batch, int index) {
    keyFormatter.appendColumns(
        batch.getBytes(), batch.getKeyOffset(index), batch.getKeyLength(index), rows);
    valueFormatter.appendColumns(
        batch.getBytes(), batch.getValueOffset(index), batch.getValueLength(index), rows);
    rows.endRow();
  }
}
