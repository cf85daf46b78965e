package dev.millrace.runtime.python;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.runtime.pipe.ByteBlock;
import java.time.DateTimeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pickles a batch as a flat list with three items for each row: its offset, its stored text or None
 * or {@link #BLANK_ROW}, and a dict of its columns or the reason why it is a bad record.
 */
final class RowEncoder {
  /** Marks a blank row of a job without types. It is a record unless {@code map} raises. */
  private static final Boolean BLANK_ROW = false;

  /** The rows of a batch may share one long value, which each of them repeats in a pickle. */
  private static final int MAX_PICKLE_BYTES = 256 << 10;

  private final List<Field> fields;
  private final List<String> names;
  private final boolean includesStoredText;
  private final boolean isUntyped;
  private final PickleWriter pickle = new PickleWriter(/* hasObjects= */ true);
  private @Nullable RowBatch unfinishedBatch;
  private int nextPosition;

  /**
   * @param includesStoredText whether every row carries its text, to be saved if map rejects it
   */
  RowEncoder(List<Field> fields, boolean includesStoredText) {
    this.fields = fields;
    this.names = fields.stream().map(Field::name).toList();
    this.includesStoredText = includesStoredText;
    isUntyped = fields.stream().allMatch(field -> field.kind() == DataType.Kind.ANY);
  }

  /** Returns the batch that the next {@link #encodeBatch} must continue, if there is one. */
  @Nullable RowBatch getUnfinishedBatch() {
    return unfinishedBatch;
  }

  /** Returns the pickle of the batch's next rows, which is valid until the next call. */
  ByteBlock encodeBatch(RowBatch batch) {
    pickle.startList(names);
    int position = unfinishedBatch == null ? 0 : nextPosition;
    int[] selectedRows = batch.getSelectedRows();
    int maxLength = pickle.getLength() + MAX_PICKLE_BYTES;
    for (; position < batch.getSelectedCount() && pickle.getLength() < maxLength; position++) {
      int row = selectedRows == null ? position : selectedRows[position];
      pickle.writeLong(batch.getOffset(row));
      int rowStart = pickle.getLength();
      try {
        if (isUntyped && batch.isBlank(row)) {
          pickle.writeValue(BLANK_ROW);
        } else {
          pickle.writeValue(includesStoredText ? batch.formatRecord(row) : null);
        }
        writeColumns(batch.getRecordColumn(), row);
      } catch (IllegalArgumentException | DateTimeException exception) {
        pickle.truncate(rowStart);
        pickle.writeValue(batch.formatRecord(row));
        pickle.writeValue(String.valueOf(exception.getMessage()));
      }
    }
    nextPosition = position;
    unfinishedBatch = position < batch.getSelectedCount() ? batch : null;
    return pickle.finishList();
  }

  private void writeColumns(BatchColumn records, int row) {
    records.checkRecord(row);
    pickle.startCollection();
    for (int index = 0; index < fields.size(); index++) {
      pickle.writeColumnName(index);
      pickle.writeValue(readValue(fields.get(index), records.getChild(index), row));
    }
    pickle.finishDict();
  }

  private static @Nullable Object readValue(Field field, BatchColumn column, int row) {
    if (field.isOptional() && column.isNull(row)) {
      return null;
    }
    return switch (field.kind()) {
      case TEXT -> column.getText(row);
      case BYTES -> column.getBytes(row);
      case INT, LONG -> column.getLong(row);
      case FLOAT, DOUBLE -> column.getDouble(row);
      case BOOLEAN -> column.getBoolean(row);
      case DECIMAL -> column.getDecimal(row);
      case INSTANT -> column.getInstant(row);
      case DATE -> column.getDate(row);
      case RECORD, LIST, ANY -> column.getObject(row);
      case STRING, ENUM, OPTIONAL, VOID -> throw new AssertionError(field);
    };
  }
}
