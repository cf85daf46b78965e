package dev.millrace.runtime.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Output;
import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.runtime.codec.ObjectFormatter;
import dev.millrace.runtime.codec.TableSink;
import org.jspecify.annotations.Nullable;

/** Passes the rows of a reduce call to an output with named columns. */
final class TableOutput implements Output {
  private final JobInstance instance;
  private final GroupCursor cursor;
  private final ObjectFormatter formatter;
  private final TableSink sink;
  private final EncodedRow row = new EncodedRow();
  private final RecordBatch scratch = new RecordBatch(1, 0);

  /** Present if only the job's values are written, whose declared type has its type arguments. */
  private final @Nullable ColumnFormatter valueFormatter;

  TableOutput(JobInstance instance, GroupCursor cursor, ObjectFormatter formatter, TableSink sink) {
    this.instance = instance;
    this.cursor = cursor;
    this.formatter = formatter;
    this.sink = sink;
    JobClass job = instance.code.jobClass;
    valueFormatter =
        job.writesOnlyValues() ? new ColumnFormatter(job.valueType(), Encoding.VALUE) : null;
    if (valueFormatter != null) {
      sink.declareColumns(cursor.getGroupColumns(), valueFormatter.getEncodedColumns());
    }
  }

  /** Follows the last row, while the job's classes can still be loaded. */
  void finishRows() {
    if (valueFormatter == null && sink.getRowCount() == 0) {
      instance
          .findWrittenColumns()
          .ifPresent(columns -> sink.setExpectedColumns(cursor.getGroupColumns(), columns));
    }
  }

  @Override
  public void write() {
    writeRow();
  }

  @Override
  public void write(long value) {
    writeRow(value);
  }

  @Override
  public void write(Object value) {
    writeRow(value);
  }

  @Override
  public void write(Object first, Object second, Object... remaining) {
    var values = new Object[2 + remaining.length];
    values[0] = first;
    values[1] = second;
    System.arraycopy(remaining, 0, values, 2, remaining.length);
    writeRow(values);
  }

  @Override
  public Counter getCounter(String name) {
    return instance.counters.getCounter(name);
  }

  /** Records any failure, because user code may catch it and the row may be half written. */
  private void writeRow(Object... values) {
    instance.guard.checkWrite();
    try {
      row.clear();
      cursor.addGroupColumns(row);
      for (Object value : values) {
        if (valueFormatter == null) {
          formatter.addColumns(value, row);
        } else {
          int length = instance.code.valueCodec.encode(value, scratch, 0);
          valueFormatter.addColumns(scratch.getBytes(), 0, length, row);
        }
      }
      sink.writeRow(row);
    } catch (IllegalArgumentException exception) {
      throw instance.guard.recordFailure(
          UserErrors.createRowFailure(cursor.describeKey(), exception));
    } catch (RuntimeException | Error thrown) {
      instance.guard.recordFailure(thrown);
      throw thrown;
    }
  }
}
