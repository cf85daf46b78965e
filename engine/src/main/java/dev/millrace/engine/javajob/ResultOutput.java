package dev.millrace.engine.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Output;
import dev.millrace.engine.codec.Codec;
import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.Decoder;
import dev.millrace.engine.codec.Encoding;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.TaskFailure;
import org.jspecify.annotations.Nullable;

/** Encodes what a reducer writes as the typed result of its stage. */
final class ResultOutput implements Output {
  private final JobInstance instance;
  private final GroupCursor cursor;
  private final RecordSink sink;
  private final @Nullable Output rows;
  private final Class<?> resultClass;
  private final Codec codec;
  private final RecordBatch batch = new RecordBatch(0, 0);

  /** Creates an output that repeats each call on {@code rows}, if the stage is also published. */
  ResultOutput(JobInstance instance, GroupCursor cursor, RecordSink sink, @Nullable Output rows) {
    this.instance = instance;
    this.cursor = cursor;
    this.sink = sink;
    this.rows = rows;
    DataType type = instance.code.stageCode.resolveResultType(instance.context.getStage());
    resultClass = StageCode.boxClass(type.javaClass());
    codec = instance.code.stageCode.getCodec(type, Encoding.VALUE);
  }

  @Override
  public void write() {
    if (resultClass != Void.class) {
      throw failTask("no value");
    }
    addRecord(null);
    if (rows != null) {
      rows.write();
    }
  }

  /** Java passes an {@code Integer} here only as an Object, but an {@code int} as a long. */
  @Override
  public void write(long value) {
    if (resultClass == Integer.class && value == (int) value) {
      write((Object) (int) value);
    } else {
      write((Object) value);
    }
  }

  /** Java passes a {@code float} as a double. */
  @Override
  public void write(double value) {
    if (resultClass == Float.class && Double.compare(value, (float) value) == 0) {
      write((Object) (float) value);
    } else {
      write((Object) value);
    }
  }

  @Override
  public void write(Object value) {
    if (!resultClass.isInstance(value)) {
      throw failTask(value == null ? "null" : "a " + value.getClass().getName());
    }
    addRecord(value);
    if (rows != null) {
      rows.write(value);
    }
  }

  @Override
  public void write(Object first, Object second, Object... remaining) {
    throw failTask((2 + remaining.length) + " values");
  }

  @Override
  public Counter getCounter(String name) {
    return instance.counters.getCounter(name);
  }

  /** Adds the encoded value that remains in {@code value}, for the current key. */
  void addEncodedRecord(Decoder value) {
    batch.addRecord(
        cursor.getKeyBytes(),
        0,
        cursor.getKeyLength(),
        value.getBytes(),
        value.getPosition(),
        value.getRemainingLength());
    flushIfFull();
  }

  void flushRecords() {
    instance.guard.flushBatch(batch, sink);
  }

  private void addRecord(@Nullable Object value) {
    instance.guard.checkAccess();
    int keyStart = batch.getByteCount();
    int keyEnd = keyStart + cursor.getKeyLength();
    try {
      System.arraycopy(
          cursor.getKeyBytes(), 0, batch.reserveBytes(keyEnd), keyStart, cursor.getKeyLength());
      batch.commitRecord(keyEnd, codec.encode(value, batch, keyEnd));
    } catch (RuntimeException exception) {
      // User code may catch it, and the record would be lost.
      TaskFailure failure = UserErrors.createRowFailure(cursor.describeKey(), exception);
      instance.guard.recordFailure(failure);
      throw failure;
    }
    flushIfFull();
  }

  private void flushIfFull() {
    if (batch.isFull()) {
      flushRecords();
    }
  }

  private TaskFailure failTask(String written) {
    return instance.guard.failTask(
        TaskFailure.Kind.INVALID_JOB,
        ("reduce wrote %s for key %s, but a later stage uses this result, so each write must pass"
                + " one %s; Stage.setResultType declares another class")
            .formatted(written, cursor.describeKey(), resultClass.getName()));
  }
}
