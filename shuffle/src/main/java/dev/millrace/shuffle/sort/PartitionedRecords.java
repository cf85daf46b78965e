package dev.millrace.shuffle.sort;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.shuffle.segment.MapOutputWriter;

/** Splits sort keys into partition and key, and reports progress while its records are read. */
public final class PartitionedRecords extends SortedRecords {
  private static final int PROGRESS_INTERVAL_VALUES = 256;

  private final SortedRecords source;
  private final TaskContext context;
  private int valueCount;

  PartitionedRecords(SortedRecords source, TaskContext context) {
    this.source = source;
    this.context = context;
  }

  /** Writes all records, none of which has been read. */
  public void writeRecords(MapOutputWriter writer) {
    if (source instanceof AppendBuffer.Cursor appended) {
      appended.writeRecords(writer, this::reportProgress);
    } else {
      writer.writeRecords(this);
    }
  }

  @Override
  public boolean nextKey() {
    if (!source.nextKey()) {
      return false;
    }
    setKeyBytes(source.getKeyBytes());
    partition = Integer.reverseBytes(ByteArrays.getInt(keyBytes, source.getKeyOffset()));
    keyOffset = source.getKeyOffset() + KeyEntries.PARTITION_BYTES;
    keyLength = source.getKeyLength() - KeyEntries.PARTITION_BYTES;
    return true;
  }

  @Override
  public boolean nextValue() {
    if (!source.nextValue()) {
      return false;
    }
    if (++valueCount % PROGRESS_INTERVAL_VALUES == 0) {
      reportProgress();
    }
    shareValue(source);
    return true;
  }

  private void reportProgress() {
    context.checkCancelled();
    context.reportProgress();
  }
}
