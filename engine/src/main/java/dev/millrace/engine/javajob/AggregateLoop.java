package dev.millrace.engine.javajob;

import dev.millrace.engine.codec.ColumnFormatter;
import dev.millrace.engine.codec.Decoder;
import dev.millrace.engine.codec.Encoding;
import dev.millrace.engine.codec.RowBuffer;
import dev.millrace.engine.codec.RowBuffer.BrokenRowException;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.SortedRecords;
import org.jspecify.annotations.Nullable;

/** Reduces a job with aggregates and no reduce method: writes each group's folded value. */
final class AggregateLoop implements Runnable {
  private final JobInstance instance;
  private final RowSink sink;
  private final GroupCursor cursor;
  private final @Nullable KeyPartitioner partitioner;
  private final ColumnFormatter valueFormatter;
  private final RowBuffer rows = new RowBuffer();

  AggregateLoop(JobInstance instance, SortedRecords input, RowSink sink) {
    JobCode code = instance.code;
    this.instance = instance;
    this.sink = sink;
    this.cursor = new GroupCursor(instance.guard, input, code, code.jobClass.hasSecondarySort());
    this.partitioner = KeyPartitioner.createIfNeeded(instance);
    this.valueFormatter = new ColumnFormatter(code.jobClass.valueType(), Encoding.VALUE);
  }

  @Override
  public void run() {
    while (cursor.nextGroup()) {
      writeGroup();
      if (rows.isFull()) {
        instance.context.checkCancelled();
        rows.flushTo(sink);
      }
    }
    rows.flushTo(sink);
  }

  private void writeGroup() {
    Decoder value = cursor.foldGroup();
    try {
      if (partitioner != null) {
        partitioner.checkPartition(
            cursor.getKeyBytes(), cursor.getKeyLength(), instance.getTaskIndex());
      }
      cursor.appendGroupColumns(rows);
      valueFormatter.appendColumns(
          value.getBytes(), value.getPosition(), value.getRemainingLength(), rows);
    } catch (BrokenRowException exception) {
      throw UserErrors.createRowFailure(cursor.describeKey(), exception);
    } catch (RuntimeException exception) {
      throw instance.guard.toFailure(
          "getPartition failed for key " + cursor.describeKey(), exception);
    }
    rows.endRow();
  }
}
