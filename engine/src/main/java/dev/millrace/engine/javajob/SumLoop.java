package dev.millrace.engine.javajob;

import dev.millrace.engine.codec.RowBuffer;
import dev.millrace.engine.codec.RowBuffer.BrokenRowException;
import dev.millrace.engine.program.PartialSums;
import dev.millrace.engine.program.RowSink;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskFailure;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The reduce of a sum job: adds each group's partial sums and writes the totals. */
final class SumLoop implements Runnable {
  private final JobInstance instance;
  private final SortedRecords input;
  private final RowSink sink;
  private final GroupCursor cursor;
  private final @Nullable KeyPartitioner partitioner;
  private final RowBuffer rows = new RowBuffer();

  /** The low and the high half of each column's total; zero between groups. */
  private final long[] totals;

  SumLoop(JobInstance instance, SortedRecords input, RowSink sink) {
    JobCode code = instance.code;
    this.instance = instance;
    this.input = input;
    this.sink = sink;
    this.cursor = new GroupCursor(instance.guard, input, code, code.jobClass.hasSecondarySort());
    this.partitioner = KeyPartitioner.createIfNeeded(instance);
    this.totals = new long[2 * code.jobClass.sumWidth()];
  }

  @Override
  public void run() {
    while (cursor.nextGroup()) {
      sumGroup();
      if (rows.isFull()) {
        instance.context.checkCancelled();
        rows.flushTo(sink);
      }
    }
    rows.flushTo(sink);
  }

  private void sumGroup() {
    while (cursor.nextValue()) {
      PartialSums.addValue(input.getValueBytes(), input.getValueOffset(), totals);
    }
    try {
      if (partitioner != null) {
        partitioner.checkPartition(
            cursor.getKeyBytes(), cursor.getKeyLength(), instance.getTaskIndex());
      }
      cursor.appendGroupColumns(rows);
    } catch (BrokenRowException exception) {
      throw UserErrors.createRowFailure(cursor.describeKey(), exception);
    } catch (RuntimeException exception) {
      throw instance.guard.toFailure(
          "getPartition failed for key " + cursor.describeKey(), exception);
    }
    for (int index = 0; index < totals.length; index += 2) {
      if (totals[index + 1] != totals[index] >> 63) {
        throw createOverflowFailure(index / 2);
      }
      rows.appendLong(totals[index]);
      totals[index] = 0;
      totals[index + 1] = 0;
    }
    rows.endRow();
  }

  private TaskFailure createOverflowFailure(int columnIndex) {
    BigInteger total =
        BigInteger.valueOf(totals[2 * columnIndex + 1])
            .shiftLeft(Long.SIZE)
            .add(new BigInteger(Long.toUnsignedString(totals[2 * columnIndex])));
    String columnName = instance.code.jobClass.valueType().getColumns().get(columnIndex).name();
    return new TaskFailure(
        TaskFailure.Kind.USER_CODE,
        "The sum of "
            + columnName
            + " for key "
            + cursor.describeKey()
            + " is "
            + total
            + ", which overflows a long");
  }
}
