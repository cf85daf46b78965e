package dev.millrace.engine.sort;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.merge.SegmentCombiner;
import dev.millrace.engine.program.PartialSums;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.segment.RecordCursor;
import dev.millrace.engine.segment.RecordHasher;
import dev.millrace.engine.segment.RecordWriter;
import dev.millrace.engine.segment.ShuffleTotals;

/**
 * Adds up a sum job's segments as they arrive, which costs a fraction of merging them if keys
 * repeat ({@code journal/small-tasks.md}).
 *
 * <p>A combined record has a source index of at least the map count. Its value has one more
 * component, the number of records that it replaces.
 */
public final class SumCombiner implements SegmentCombiner {
  /** Combining ends if a full buffer has not replaced this many records for each of its keys. */
  private static final int MIN_RECORDS_PER_KEY = 2;

  /** A merge of fewer segments is cheap. */
  public static final int MIN_MAP_COUNT = 16;

  /** A table that exceeds the cache is faster only than a merge of many segments. */
  private static final long BUDGET_BYTES_PER_MAP = 32 << 10;

  private static final long MAX_BUDGET_BYTES = 64 << 20;

  private final TaskContext context;
  private final int sumWidth;
  private final int mapCount;
  private final RecordBuffer buffer;
  private final RecordBatch batch;
  private final RecordHasher hasher = new RecordHasher();

  private long linearChecksum;
  private long bufferedRecordCount;
  private int nextSourceIndex;
  private boolean isAccepting = true;

  /** Creates a combiner that uses at most half of the merge budget of {@code memory}. */
  public SumCombiner(TaskContext context, TaskMemory memory, int sumWidth, int mapCount) {
    this.context = context;
    this.sumWidth = sumWidth;
    this.mapCount = mapCount;
    nextSourceIndex = mapCount;
    long budgetBytes =
        Math.clamp(
            Math.min(memory.getMergeBudgetBytes() / 2, mapCount * BUDGET_BYTES_PER_MAP),
            TaskMemory.MIN_BUDGET_BYTES,
            MAX_BUDGET_BYTES);
    buffer = new RecordBuffer(new TaskMemory(budgetBytes));
    buffer.setSumWidth(sumWidth + 1);
    batch = new RecordBatch(1, sumWidth + 1);
  }

  @Override
  public boolean isAccepting() {
    return isAccepting;
  }

  @Override
  public void addSegment(RecordCursor segment, RunSink output) {
    while (segment.nextKey()) {
      hasher.setKey(context.getTaskIndex(), segment.getKeyBytes(), 0, segment.getKeyLength());
      while (segment.nextValue()) {
        if (!tryAddRecord(segment)) {
          isAccepting = false;
          output.writeRun(writer -> copyRemainingRecords(segment, writer));
          return;
        }
        if (batch.isFull()) {
          flushBatch(output);
        }
      }
    }
  }

  @Override
  public void finish(RunSink output) {
    flushBatch(output);
    flushBuffer(output);
  }

  public boolean isCombined(int sourceIndex) {
    return sourceIndex >= mapCount;
  }

  /** Adds a combined value to {@code consumed}, and returns its length without the record count. */
  public int hashCombinedValue(byte[] value, int offset, RecordHasher consumed) {
    long[] components = new long[sumWidth + 1];
    int position = offset;
    int length = 0;
    for (int index = 0; index < components.length; index++) {
      long[] halves = new long[2];
      length = position - offset;
      position = PartialSums.addValue(value, position, halves);
      components[index] = halves[0];
    }
    consumed.addCombinedValue(components);
    return length;
  }

  /**
   * Returns what turns the totals of the combined records, as {@link #hashCombinedValue} computes
   * them, into those of the records that they replace. A wrong sum leaves a difference.
   */
  public ShuffleTotals getTotalsCorrection() {
    ShuffleTotals replaced = hasher.getTotals();
    return new ShuffleTotals(0, replaced.byteCount(), replaced.checksum() - linearChecksum);
  }

  /** Appends the current record to the batch, unless a component is too large. */
  private boolean tryAddRecord(RecordCursor segment) {
    long[] sums = batch.reserveSums();
    int sumIndex = batch.getRecordCount() * (sumWidth + 1);
    byte[] value = segment.getValueBytes();
    if (!PartialSums.tryReadLongs(value, segment.getValueOffset(), sums, sumIndex, sumWidth)) {
      return false;
    }
    sums[sumIndex + sumWidth] = 1;
    hasher.addValue(value, segment.getValueOffset(), segment.getValueLength());
    linearChecksum += hasher.hashLinearly(sums, sumIndex, sumWidth + 1);
    int start = batch.getByteCount();
    int keyLength = segment.getKeyLength();
    byte[] keys = batch.reserveBytes((long) start + keyLength);
    ByteArrays.copyPadded(segment.getKeyBytes(), 0, keys, start, keyLength);
    batch.commitRecord(start + keyLength, start + keyLength);
    batch.setLastPartition(0);
    return true;
  }

  private void flushBatch(RunSink output) {
    for (int index = 0; index < batch.getRecordCount(); ) {
      int end = buffer.addRecords(batch, index);
      bufferedRecordCount += end - index;
      index = end;
      if (index < batch.getRecordCount()) {
        flushBuffer(output);
      }
    }
    batch.truncate(0);
  }

  private void flushBuffer(RunSink output) {
    isAccepting &= bufferedRecordCount / MIN_RECORDS_PER_KEY >= buffer.getEntryCount();
    var records = new PartitionedRecords(buffer.sortRecords(), context);
    int sourceIndex = nextSourceIndex++;
    output.writeRun(writer -> writer.writeRecords(records, sourceIndex));
    buffer.clear();
    bufferedRecordCount = 0;
  }

  /** Copies the current record and all later ones unchanged. */
  private static void copyRemainingRecords(RecordCursor segment, RecordWriter writer) {
    writer.writeKey(segment.getKeyBytes(), 0, segment.getKeyLength(), segment.getSourceIndex());
    writer.writeValue(segment.getValueBytes(), segment.getValueOffset(), segment.getValueLength());
    writer.writeValues(segment);
    writer.writeRecords(segment, segment.getSourceIndex());
  }
}
