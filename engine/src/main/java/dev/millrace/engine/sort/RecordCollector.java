package dev.millrace.engine.sort;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.merge.SpillSet;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskContext;

/** An external sort of the records that one map emits, within the slot's memory. */
public final class RecordCollector implements RecordSink, AutoCloseable {
  private final TaskContext context;
  private final TaskMemory memory;
  private final SpillSet spills;
  private final int sumWidth;
  private SortBuffer buffer;
  private boolean hasRecords;
  private int spillCount;
  private long spillNanos;

  /** Creates a collector that closes {@code spills} when it is closed. */
  public RecordCollector(TaskContext context, TaskMemory memory, SpillSet spills, int sumWidth) {
    this.context = context;
    this.spills = spills;
    this.sumWidth = sumWidth;
    this.memory = memory;
    RecordBuffer groups = memory.getWorkspace(RecordBuffer.class, () -> new RecordBuffer(memory));
    groups.setSumWidth(sumWidth);
    buffer = groups;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    if (!hasRecords && BucketBuffer.isSuitedTo(batch)) {
      BucketBuffer buckets =
          memory.getWorkspace(BucketBuffer.class, () -> new BucketBuffer(memory));
      buckets.setPartitionCount(context.getPartitionCount());
      buffer = buckets;
    }
    hasRecords = true;
    int index = buffer.addRecords(batch, 0);
    while (index < batch.getRecordCount()) {
      spillBuffer();
      index = buffer.addRecords(batch, index);
    }
  }

  /** Returns the time spent so far on sorting and writing spills. */
  public long getSpillNanos() {
    return spillNanos;
  }

  /**
   * Ends collection, and returns all records by partition, key and emission order. A sum job has
   * exactly one value for each key.
   */
  public SortedRecords sortRecords() {
    if (spills.isEmpty()) {
      return new PartitionedRecords(buffer.sortRecords(), context);
    }
    spillBuffer();
    SortedRecords merged = spills.mergeAll();
    return new PartitionedRecords(
        sumWidth == 0 ? merged : new SummedRecords(merged, sumWidth), context);
  }

  @Override
  public void close() {
    buffer.clear();
    spills.close();
  }

  private void spillBuffer() {
    long startNanos = System.nanoTime();
    spills.spillRecords(buffer.sortRecords(), spillCount++);
    buffer.clear();
    spillNanos += System.nanoTime() - startNanos;
  }
}
