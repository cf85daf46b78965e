package dev.millrace.runtime.python;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.record.BadRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import dev.millrace.format.vector.InputSource;
import dev.millrace.format.vector.Projection;
import dev.millrace.format.vector.RowBatch;
import dev.millrace.runtime.pipe.ByteBlock;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the tables of {@code map_batch} in Arrow's layout. A table ends with its file, or at a
 * limit that counts only its own rows, so it does not depend on the reader's batches.
 */
final class TableEncoder {
  private static final int MAX_ROW_COUNT = 32 << 10;
  private static final int MAX_TEXT_BYTES = 4 << 20;

  private final TaskContext context;
  private final InputSource input;
  private final Projection projection;
  private final Buffers[] columns;
  private @Nullable RowBatch batch;
  private int position;
  private boolean hasEnded;
  private String uri = "";
  private int rowCount;
  private long textBytes;

  /** Takes each field's declaration, whose kind may be {@code DECIMAL,PRECISION,SCALE}. */
  TableEncoder(
      TaskContext context, InputSource input, List<Field> fields, List<String> declarations) {
    this.context = context;
    this.input = input;
    projection = new Projection(fields, false);
    columns = new Buffers[fields.size()];
    Arrays.setAll(columns, index -> new Buffers(fields.get(index), declarations.get(index)));
  }

  /** Collects the next table. Returns the URI of its file, or null at the end of the split. */
  @Nullable String readTable() {
    rowCount = 0;
    textBytes = 0;
    Arrays.stream(columns).forEach(column -> column.truncate(0));
    while (!hasEnded && !isFull()) {
      RowBatch rows = batch;
      if (rows == null || position == rows.getSelectedCount()) {
        context.checkCancelled();
        batch = rows = input.readBatch(projection);
        position = 0;
        hasEnded = rows == null;
        context.addInputRecords(rows == null ? 0 : rows.getSelectedCount());
      } else if (rowCount > 0 && !rows.getUri().equals(uri)) {
        break;
      } else {
        uri = rows.getUri();
        addRows(rows);
      }
    }
    return rowCount == 0 ? null : uri;
  }

  /** Passes three parts for each column: a byte a row that is 0 for null, offsets and values. */
  void writeParts(Consumer<ByteBlock> target) {
    for (Buffers column : columns) {
      List.of(column.validity, column.offsets, column.data).forEach(target);
    }
  }

  private boolean isFull() {
    return rowCount == MAX_ROW_COUNT || textBytes >= MAX_TEXT_BYTES;
  }

  private void addRows(RowBatch rows) {
    int[] selectedRows = rows.getSelectedRows();
    BatchColumn records = rows.getRecordColumn();
    for (int count = rows.getSelectedCount(); position < count && !isFull(); position++) {
      int row = selectedRows == null ? position : selectedRows[position];
      try {
        records.checkRecord(row);
        long rowTextBytes = 0;
        for (int index = 0; index < columns.length; index++) {
          rowTextBytes += columns[index].addValue(records.getChild(index), row);
        }
        textBytes += rowTextBytes;
        rowCount++;
      } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
        Arrays.stream(columns).forEach(column -> column.truncate(rowCount));
        skipRecord(rows.getOffset(row), rows.formatRecord(row), String.valueOf(e.getMessage()));
      }
    }
  }

  private void skipRecord(long offset, byte[] record, String reason) {
    if (!context.getBadRecords().trySkipRecord(uri, offset, record, reason, false)) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          BadRecords.formatLocation(uri, offset) + ": " + reason + BadRecords.formatRecord(record));
    }
  }

  /** A decimal has 16 bytes, a text has offsets, and any other value has 8 bytes. */
  private static final class Buffers {
    final ByteBlock validity = new ByteBlock();
    final ByteBlock offsets = new ByteBlock();
    final ByteBlock data = new ByteBlock();
    private final Field field;
    private final int width;
    private final int precision;
    private final int scale;

    Buffers(Field field, String declaration) {
      this.field = field;
      String[] words = declaration.split("[, ]", 4);
      boolean isDecimal = field.kind() == DataType.Kind.DECIMAL;
      boolean isText = field.kind() == DataType.Kind.TEXT || field.kind() == DataType.Kind.BYTES;
      precision = isDecimal ? Integer.parseInt(words[1]) : 0;
      scale = isDecimal ? Integer.parseInt(words[2]) : 0;
      width = isText ? 0 : isDecimal ? 2 * Long.BYTES : Long.BYTES;
      offsets.appendInt(0);
    }

    void truncate(int rowCount) {
      validity.truncate(field.isOptional() ? rowCount : 0);
      offsets.truncate(Integer.BYTES * (width == 0 ? rowCount + 1 : 1));
      data.truncate(width == 0 ? offsets.getLastInt() : width * rowCount);
    }

    /** Returns the length of a text, and 0 for any other value. */
    int addValue(BatchColumn column, int row) {
      int start = data.getLength();
      boolean isNull = field.isOptional() && column.isNull(row);
      if (field.isOptional()) {
        validity.appendByte(isNull ? 0 : 1);
      }
      if (!isNull) {
        addData(column, row);
      }
      while (data.getLength() < start + width) {
        data.appendLong(0);
      }
      if (width > 0) {
        return 0;
      }
      offsets.appendInt(data.getLength());
      return data.getLength() - start;
    }

    private void addData(BatchColumn column, int row) {
      switch (field.kind()) {
        case TEXT -> {
          Text text = column.getText(row);
          data.appendBytes(
              TextAccess.getBytes(text), TextAccess.getStart(text), TextAccess.getEnd(text));
        }
        case BYTES -> {
          byte[] bytes = column.getBytes(row);
          data.appendBytes(bytes, 0, bytes.length);
        }
        case DOUBLE -> data.appendLong(Double.doubleToRawLongBits(column.getDouble(row)));
        case BOOLEAN -> data.appendLong(column.getBoolean(row) ? 1 : 0);
        case DATE -> {
          int epochDay = Math.toIntExact(column.getDate(row).toEpochDay());
          data.appendLong(epochDay);
        }
        case DECIMAL -> addDecimal(column, column.getDecimal(row));
        case INSTANT -> {
          Instant time = column.getInstant(row);
          if (time.getNano() % 1000 != 0) {
            throw column.createValueError("a timestamp in microseconds cannot hold " + time);
          }
          long micros = Math.multiplyExact(time.getEpochSecond(), 1_000_000L);
          data.appendLong(Math.addExact(micros, time.getNano() / 1000));
        }
        default -> data.appendLong(column.getLong(row));
      }
    }

    private void addDecimal(BatchColumn column, BigDecimal number) {
      BigDecimal exact = number.scale() == scale ? number : number.stripTrailingZeros();
      if (exact.signum() != 0
          && (exact.scale() > scale
              || exact.precision() - (long) exact.scale() > precision - scale)) {
        throw column.createValueError(
            "decimal(%d, %d) cannot hold %s".formatted(precision, scale, number));
      }
      BigDecimal unscaled = exact.scaleByPowerOfTen(scale);
      if (unscaled.scale() == 0 && unscaled.precision() <= 18) {
        data.appendLong(unscaled.longValue());
        data.appendLong(unscaled.signum() >> 1);
      } else {
        BigInteger integer = unscaled.toBigInteger();
        data.appendLong(integer.longValue());
        data.appendLong(integer.shiftRight(Long.SIZE).longValue());
      }
    }
  }
}
