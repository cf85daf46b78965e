package dev.millrace.runtime.javajob;

import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType.Kind;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.ResultSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.runtime.codec.TableSink;
import dev.millrace.shuffle.aggregate.ValueAggregator;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reduces a job with aggregates and no reduce method: writes each group's folded value. */
final class AggregateLoop implements Runnable {
  private static final Set<Kind> NUMBER_KINDS = EnumSet.of(Kind.INT, Kind.LONG, Kind.DECIMAL);

  private final JobInstance instance;
  private final @Nullable RowSink sink;
  private final @Nullable ResultOutput results;
  private final GroupCursor cursor;
  private final @Nullable KeyPartitioner partitioner;
  private final ColumnFormatter valueFormatter;
  private final RowBuffer rows;
  private final Decoder value = new Decoder();

  /** Whether totals are only written as the text of numbers, and so need no encoding. */
  private final boolean writesOnlyNumbers;

  private final EncodedRow tableRow = new EncodedRow();

  AggregateLoop(JobInstance instance, SortedRecords input, RowSink output) {
    JobCode code = instance.code;
    this.instance = instance;
    this.sink = ResultSink.findRowSink(output);
    this.rows = new RowBuffer(instance.context);
    this.cursor = new GroupCursor(instance.guard, input, code, true);
    this.partitioner = KeyPartitioner.createIfNeeded(instance);
    this.valueFormatter = new ColumnFormatter(code.jobClass.valueType(), Encoding.VALUE);
    this.results =
        output instanceof ResultSink result
            ? new ResultOutput(instance, cursor, result.records(), null)
            : null;
    this.writesOnlyNumbers =
        results == null
            && !(sink instanceof TableSink)
            && code.jobClass.valueType().getColumns().stream()
                .allMatch(column -> NUMBER_KINDS.contains(column.kind()));
  }

  @Override
  public void run() {
    if (sink instanceof TableSink table) {
      table.declareColumns(cursor.getGroupColumns(), valueFormatter.getEncodedColumns());
    }
    while (cursor.nextGroup()) {
      writeGroup();
      if (sink != null && rows.isFull()) {
        instance.context.checkCancelled();
        rows.flushTo(sink);
      }
    }
    if (sink != null) {
      rows.flushTo(sink);
    }
    if (results != null) {
      results.flushRecords();
    }
  }

  private void writeGroup() {
    ValueAggregator totals = cursor.foldGroup();
    checkPartition();
    try {
      if (writesOnlyNumbers) {
        cursor.appendGroupColumns(rows);
        totals.finishNumbers(rows);
        rows.endRow();
      } else {
        int length = totals.finishTotal();
        writeEncodedTotals(totals.getValueBytes(), length);
      }
    } catch (IllegalArgumentException exception) {
      throw UserErrors.createRowFailure(cursor.describeKey(), exception);
    }
  }

  private void writeEncodedTotals(byte[] bytes, int length) {
    if (results != null) {
      results.addEncodedRecord(value.reset(bytes, 0, length));
    }
    if (sink instanceof TableSink table) {
      instance.context.checkCancelled();
      tableRow.clear();
      cursor.addGroupColumns(tableRow);
      valueFormatter.addColumns(bytes, 0, length, tableRow);
      table.writeRow(tableRow);
    } else if (sink != null) {
      cursor.appendGroupColumns(rows);
      valueFormatter.appendColumns(bytes, 0, length, rows);
      rows.endRow();
    }
  }

  private void checkPartition() {
    try {
      if (partitioner != null) {
        partitioner.checkPartition(
            cursor.getKeyBytes(), cursor.getKeyLength(), instance.getTaskIndex());
      }
    } catch (RuntimeException exception) {
      throw instance.guard.toFailure(
          "getPartition failed for key " + cursor.describeKey(), exception);
    }
  }
}
