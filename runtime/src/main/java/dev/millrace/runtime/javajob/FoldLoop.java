package dev.millrace.runtime.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Emitter;
import dev.millrace.api.Mapper;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.runtime.codec.Codec;
import dev.millrace.runtime.program.RowFolder;
import java.util.Objects;

/**
 * Maps decoded copies of a reducer's rows, as the consumer's own tasks would. A row is deferred to
 * those tasks if its map throws, counts, emits very much or emits a value without lanes, so every
 * error and counter arises in the consumer's stage. This is a {@link ClassCopy} template.
 */
final class FoldLoop implements RowFolder, Emitter<Object, Object>, Counter {
  /** The first rows are deferred, so that the consumer's determinism is still verified. */
  private static final int MIN_DEFERRED_ROW_COUNT = 1024;

  private final Mapper<Object, Object, Object> mapper;
  private final Codec rowCodec;
  private final Codec keyCodec;
  private final Codec valueCodec;
  private final RecordSink rowSink;
  private final RecordSink totalSink;
  private final int laneCount;
  private final RecordBatch deferredRows = new RecordBatch(0, 0);
  private final RecordBatch batch;
  private final Decoder decoder = new Decoder();
  private long deferredRowCount;
  private long foldedRowCount;
  private boolean isDeferred;

  FoldLoop(
      StageCode code,
      JobClass consumer,
      Mapper<Object, Object, Object> mapper,
      RecordSink rowSink,
      RecordSink totalSink) {
    this.mapper = mapper;
    this.rowCodec = code.getCodec(Objects.requireNonNull(consumer.inputType()), Encoding.VALUE);
    this.keyCodec = code.getCodec(consumer.keyType(), Encoding.KEY);
    this.valueCodec = code.getCodec(consumer.valueType(), Encoding.AGGREGATE);
    this.rowSink = rowSink;
    this.totalSink = totalSink;
    this.laneCount = totalSink.getLaneCount();
    this.batch = new RecordBatch(1, laneCount);
  }

  @Override
  public void writeBatch(RecordBatch rows) {
    // Once most rows were deferred, trying would only double the work.
    if (deferredRowCount < MIN_DEFERRED_ROW_COUNT
        || deferredRowCount > foldedRowCount + 2 * MIN_DEFERRED_ROW_COUNT) {
      deferredRowCount += rows.getRecordCount();
      rowSink.writeBatch(rows);
      return;
    }
    for (int index = 0; index < rows.getRecordCount(); ) {
      index = fillBatch(rows, index);
      if (batch.isFull()) {
        batch.flushTo(totalSink);
      }
    }
    deferredRows.flushTo(rowSink);
  }

  /** Maps rows until the batch is full or {@code rows} ends; returns the next index. */
  private int fillBatch(RecordBatch rows, int index) {
    byte[] bytes = rows.getBytes();
    for (; index < rows.getRecordCount() && !batch.isFull(); index++) {
      int offset = rows.getValueOffset(index);
      int length = rows.getValueLength(index);
      int committedCount = batch.getRecordCount();
      isDeferred = false;
      try {
        mapper.map(rowCodec.decode(decoder.reset(bytes, offset, length)), this);
      } catch (OutOfMemoryError error) {
        throw error;
      } catch (Throwable _) {
        isDeferred = true;
      }
      if (isDeferred) {
        batch.truncate(committedCount);
        deferredRows.addRecord(bytes, offset, 0, bytes, offset, length);
        deferredRowCount++;
      } else {
        foldedRowCount++;
      }
    }
    return index;
  }

  @Override
  public void emit(Object key, Object value) {
    int keyEnd = keyCodec.encode(key, batch, batch.getByteCount());
    if (batch.isOverfull()
        || !valueCodec.tryStoreLanes(
            value, batch.reserveLanes(), batch.getRecordCount() * laneCount)) {
      isDeferred = true;
    } else {
      batch.commitRecord(keyEnd, keyEnd);
    }
  }

  @Override
  public Counter getCounter(String name) {
    isDeferred = true;
    return this;
  }

  @Override
  public void add(long amount) {}

  @Override
  public long finishRows() {
    batch.flushTo(totalSink);
    return foldedRowCount;
  }
}
