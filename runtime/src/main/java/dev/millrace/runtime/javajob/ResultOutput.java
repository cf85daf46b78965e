package dev.millrace.runtime.javajob;

import dev.millrace.api.Counter;
import dev.millrace.api.Output;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.codec.Codec;
import org.jspecify.annotations.Nullable;

/** Encodes what a reducer writes as the typed result of its stage. */
final class ResultOutput implements Output {
  private final JobInstance instance;
  private final GroupCursor cursor;
  private final RecordSink sink;
  private final @Nullable Output rows;
  private final Class<?> resultClass;
  private final Codec codec;
  private final boolean keepsKeys;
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
    keepsKeys = instance.context.getStage().keepsKeys();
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
    boolean isNarrowed = resultClass == Integer.class && value == (int) value;
    writeResult(isNarrowed ? (Object) (int) value : (Object) value, value);
  }

  /** A class that was compiled without {@link #write(float)} passes a {@code float} here. */
  @Override
  public void write(double value) {
    boolean isNarrowed = resultClass == Float.class && Double.compare(value, (float) value) == 0;
    writeResult(isNarrowed ? (Object) (float) value : (Object) value, value);
  }

  @Override
  public void write(float value) {
    writeResult(resultClass == Double.class ? (Object) (double) value : (Object) value, value);
  }

  @Override
  public void write(Object value) {
    writeResult(value, value);
  }

  /**
   * The published row has {@code argument}, as in a single job, and later stages {@code result}.
   */
  private void writeResult(Object result, Object argument) {
    if (!resultClass.isInstance(result)) {
      throw failTask(result == null ? "null" : "a " + result.getClass().getName());
    }
    addRecord(result);
    if (rows != null) {
      rows.write(argument);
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
    instance.guard.checkWrite();
    int keyStart = batch.getByteCount();
    int keyEnd = keyStart;
    try {
      if (keepsKeys) {
        keyEnd += cursor.getKeyLength();
        System.arraycopy(
            cursor.getKeyBytes(), 0, batch.reserveBytes(keyEnd), keyStart, cursor.getKeyLength());
      }
      batch.commitRecord(keyEnd, codec.encode(value, batch, keyEnd));
    } catch (RuntimeException exception) {
      // User code may catch it, and the record would be lost.
      throw instance.guard.recordFailure(
          UserErrors.createRowFailure(cursor.describeKey(), exception));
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
