package dev.millrace.runtime.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Output;
import dev.millrace.api.Reducer;
import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.ResultSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.codec.Codec;
import dev.millrace.runtime.codec.ObjectFormatter;
import dev.millrace.runtime.codec.TableSink;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reduces each group of a partition and formats its rows. This is a {@link ClassCopy} template. */
final class ReduceLoop implements Runnable, Output {
  private final Reducer<Object, Object> job;
  private final TaskContext context;
  private final TaskGuard guard;
  private final Counters counters;
  private final Codec keyCodec;
  private final @Nullable KeyPartitioner partitioner;
  private final RowSink sink;
  private final GroupCursor cursor;
  private final ValuesFactory valuesFactory;
  private final ObjectFormatter formatter;
  private final @Nullable ResultOutput results;
  private final @Nullable TableOutput tableOutput;
  private final Output userOutput;
  private final RowBuffer rows;

  /** Formatted at the group's first row: a key without rows need not be writable. */
  private final RowBuffer keyColumns = new RowBuffer();

  private boolean isKeyFormatted;

  ReduceLoop(
      JobInstance instance,
      SortedRecords input,
      RowSink output,
      ClassCopy<ValuesFactory> groupValues) {
    JobCode code = instance.code;
    this.job = instance.getReducer();
    this.context = instance.context;
    this.guard = instance.guard;
    this.counters = instance.counters;
    this.keyCodec = code.keyCodec;
    this.partitioner = KeyPartitioner.createIfNeeded(instance);
    this.sink = Objects.requireNonNullElse(ResultSink.findRowSink(output), output);
    this.rows = new RowBuffer(instance.context);
    this.cursor = new GroupCursor(guard, input, code, true);
    this.valuesFactory = groupValues.createInstance(cursor, code.valueCodec);
    this.formatter = new ObjectFormatter(code.outputCodecs);
    this.tableOutput =
        this.sink instanceof TableSink table
            ? new TableOutput(instance, cursor, formatter, table)
            : null;
    Output rowOutput = tableOutput == null ? this : tableOutput;
    this.results =
        output instanceof ResultSink result
            ? new ResultOutput(
                instance, cursor, result.records(), result.rows() == null ? null : rowOutput)
            : null;
    this.userOutput = results == null ? rowOutput : results;
  }

  @Override
  public void run() {
    while (cursor.nextGroup()) {
      reduceGroup();
    }
    if (results != null) {
      results.flushRecords();
    }
    if (tableOutput != null) {
      tableOutput.finishRows();
    }
    flushRows();
  }

  private void reduceGroup() {
    context.checkCancelled();
    isKeyFormatted = false;
    try {
      if (partitioner != null) {
        partitioner.checkPartition(
            cursor.getKeyBytes(), cursor.getKeyLength(), context.getTaskIndex());
      }
      job.reduce(keyCodec.decode(cursor.openKey()), valuesFactory.createValues(), userOutput);
    } catch (Throwable thrown) {
      throw guard.toFailure("reduce failed for key " + cursor.describeKey(), thrown);
    }
    guard.throwIfFailed();
  }

  @Override
  public void write() {
    startRow();
    endRow();
  }

  @Override
  public void write(long value) {
    startRow();
    rows.appendLong(value);
    endRow();
  }

  @Override
  public void write(Object value) {
    startRow();
    if (value instanceof Text text) {
      rows.endRowWithUncheckedText(
          TextAccess.getBytes(text), TextAccess.getStart(text), TextAccess.getEnd(text));
      flushRowsIfFull();
    } else {
      appendObject(value, true);
      endRow();
    }
  }

  @Override
  public void write(Object first, Object second, Object... remaining) {
    startRow();
    appendObject(first, false);
    appendObject(second, false);
    for (Object column : remaining) {
      appendObject(column, false);
    }
    endRow();
  }

  @Override
  public Counter getCounter(String name) {
    return counters.getCounter(name);
  }

  private void startRow() {
    guard.checkWrite();
    if (!isKeyFormatted) {
      formatKey();
    }
    rows.discardRow();
    rows.appendColumns(keyColumns);
  }

  private void formatKey() {
    try {
      keyColumns.discardRow();
      cursor.appendGroupColumns(keyColumns);
      isKeyFormatted = true;
    } catch (IllegalArgumentException exception) {
      throw failRow(cursor.describeKey(), exception);
    }
  }

  private void appendObject(Object value, boolean allowsTabs) {
    try {
      formatter.appendObject(value, allowsTabs, rows);
    } catch (IllegalArgumentException exception) {
      throw failRow(cursor.describeKey(), exception);
    }
  }

  private void endRow() {
    rows.endRow();
    flushRowsIfFull();
  }

  private void flushRowsIfFull() {
    if (rows.isFull()) {
      flushRows();
    }
  }

  private void flushRows() {
    Optional<RowBuffer.BrokenRow> broken = rows.findBrokenRow(ObjectFormatter.VALUE_NAME);
    if (broken.isPresent()) {
      throw failRow(UserErrors.quoteText(broken.get().leadingColumns()), broken.get().cause());
    }
    guard.flushRows(rows, sink);
  }

  private TaskFailure failRow(String quotedKey, IllegalArgumentException exception) {
    return guard.recordFailure(UserErrors.createRowFailure(quotedKey, exception));
  }
}
