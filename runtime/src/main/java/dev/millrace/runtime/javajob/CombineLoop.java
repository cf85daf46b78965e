package dev.millrace.runtime.javajob;

import dev.millrace.api.Reducer;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import java.util.function.Consumer;

/** Combines each key of a split's output. This is a {@link ClassCopy} template. */
final class CombineLoop implements Runnable, Consumer<Object> {
  private final Reducer<Object, Object> job;
  private final JobCode code;
  private final TaskContext context;
  private final TaskGuard guard;
  private final SortedRecords input;
  private final RecordSink sink;
  private final GroupCursor cursor;
  private final ValuesFactory valuesFactory;
  private final RecordBatch batch;
  private int partition;

  CombineLoop(
      JobInstance instance,
      SortedRecords input,
      RecordSink sink,
      ClassCopy<ValuesFactory> groupValues) {
    this.job = instance.getReducer();
    this.code = instance.code;
    this.context = instance.context;
    this.guard = instance.guard;
    this.input = input;
    this.sink = sink;
    this.cursor = new GroupCursor(guard, input, code, false);
    this.valuesFactory = groupValues.createInstance(cursor, code.valueCodec);
    this.batch = new RecordBatch(context.getPartitionCount(), 0);
  }

  @Override
  public void run() {
    while (cursor.nextGroup()) {
      combineGroup();
    }
    guard.flushBatch(batch, sink);
  }

  private void combineGroup() {
    context.checkCancelled();
    partition = input.getPartition();
    try {
      job.combine(code.keyCodec.decode(cursor.openKey()), valuesFactory.createValues(), this);
    } catch (Throwable thrown) {
      throw guard.toFailure("combine failed for key " + cursor.describeKey(), thrown);
    }
    guard.throwIfFailed();
  }

  @Override
  public void accept(Object value) {
    guard.checkWrite();
    int keyStart = batch.getByteCount();
    int keyEnd = keyStart + cursor.getKeyLength();
    System.arraycopy(
        cursor.getKeyBytes(), 0, batch.reserveBytes(keyEnd), keyStart, cursor.getKeyLength());
    batch.commitRecord(keyEnd, code.valueCodec.encode(value, batch, keyEnd));
    batch.setLastPartition(partition);
    if (batch.isFull()) {
      guard.flushBatch(batch, sink);
    }
  }
}
