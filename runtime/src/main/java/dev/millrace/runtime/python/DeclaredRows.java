package dev.millrace.runtime.python;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Numbers;
import dev.millrace.api.internal.Utf8;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.EncodedColumn;
import dev.millrace.format.encoding.EncodedRow;
import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.runtime.codec.TableSink;
import dev.millrace.runtime.output.DeclaredColumns;
import dev.millrace.runtime.output.OutputFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a job that has {@code OUTPUT_COLUMNS}. {@code millrace_rows.py} sends each
 * value as one part of a frame: empty for None, or else a marker byte and the value's text. In a
 * table, the rows of any other Python job have columns of optional text.
 */
final class DeclaredRows {
  private final List<EncodedColumn> columns;
  private final List<EncodedColumn> textColumns = new ArrayList<>();
  private final RowSink sink;
  private final boolean isTsv;
  private final RecordBatch encoded = new RecordBatch(1, 0);
  private final EncodedRow row = new EncodedRow();
  private final RowBuffer textRows = new RowBuffer();

  /** Takes {@code declarations} in the form of {@link PythonProgram#addColumns}. */
  DeclaredRows(List<String> declarations, RowSink sink, OutputFormat format) {
    this.sink = sink;
    isTsv = format == OutputFormat.TSV;
    columns = declarations.stream().map(DeclaredRows::parseColumn).toList();
    if (sink instanceof TableSink table && !columns.isEmpty()) {
      table.declareColumns(List.of(), columns);
    }
  }

  /** Writes whole rows, whose value i is {@code bytes[partStarts[i], partStarts[i + 1])}. */
  void writeRows(byte[] bytes, int[] partStarts) {
    try {
      for (int partIndex = 0; partIndex < partStarts.length - 1; row.clear()) {
        for (EncodedColumn column : columns) {
          int length =
              encodeValue(
                  column.type(), bytes, partStarts[partIndex] + 1, partStarts[++partIndex], 0);
          row.addColumn(column, encoded.getBytes(), 0, length);
        }
        writeRow();
      }
    } catch (IllegalArgumentException e) {
      throw new TaskFailure(TaskFailure.Kind.USER_CODE, "Cannot write a row: " + e.getMessage(), e);
    }
    textRows.flushTo(sink);
  }

  /** Writes each key of {@code input} with its totals. */
  void writeTotals(SortedRecords input, AggregatedPairs pairs, TaskContext context) {
    for (; input.nextKey(); row.clear()) {
      List<@Nullable Object> values = pairs.foldGroup(input);
      try {
        for (int index = 0; index < columns.size(); index++) {
          int length = encodeObject(columns.get(index).type(), values.get(index), 0);
          row.addColumn(columns.get(index), encoded.getBytes(), 0, length);
        }
        writeRow();
      } catch (IllegalArgumentException e) {
        throw new TaskFailure(
            TaskFailure.Kind.USER_CODE,
            "Cannot write the row %.200s: %s".formatted(values, e.getMessage()),
            e);
      }
      context.checkCancelled();
      if (textRows.isFull()) {
        textRows.flushTo(sink);
      }
    }
    textRows.flushTo(sink);
  }

  /**
   * Writes the rows of a job without {@code OUTPUT_COLUMNS}. Each part is a line and its LF, and
   * then a mask with the digit 1 at the index of each column that is None. The digit 2 marks an
   * empty field inside a str, which stays empty in TSV, is null as a partition's value and is
   * otherwise text.
   */
  void writeTextRows(byte[] bytes, int[] partStarts) {
    int firstIndex = 0;
    for (int index = 1; index < partStarts.length; index++) {
      int end = partStarts[index];
      int maskStart = Bytes.findAfterLastByte(bytes, partStarts[index - 1], end, (byte) '\n');
      if (sink instanceof TableSink table) {
        writeTextRow(table, bytes, partStarts[index - 1], maskStart, end);
      } else if (maskStart < end || index == partStarts.length - 1) {
        int start = partStarts[firstIndex];
        sink.writeRows(bytes, start, maskStart - start, index - firstIndex);
        firstIndex = index;
      }
    }
  }

  private void writeTextRow(TableSink table, byte[] bytes, int start, int maskStart, int end) {
    for (int fieldStart = start, index = 0; fieldStart < maskStart; index++) {
      if (index == textColumns.size()) {
        textColumns.add(parseColumn("TEXT optional column_" + (index + 1)));
      }
      EncodedColumn column = textColumns.get(index);
      int fieldEnd = Bytes.findByte(bytes, fieldStart, maskStart - 1, (byte) '\t');
      int digit = maskStart + index < end ? bytes[maskStart + index] : '0';
      boolean isNull = digit == '1' || (digit == '2' && isTsv);
      if (digit == '2') {
        column = new EncodedColumn(column.type(), column.encoding(), column.isLast(), true);
      }
      int length =
          encodeValue(column.type(), bytes, isNull ? fieldEnd + 1 : fieldStart, fieldEnd, 0);
      row.addColumn(column, encoded.getBytes(), 0, length);
      fieldStart = fieldEnd + 1;
    }
    try {
      table.writeRow(row);
    } catch (IllegalArgumentException e) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          "Cannot write the row %s: %s"
              .formatted(Utf8.quoteExcerpt(bytes, start, maskStart - 1), e.getMessage()),
          e);
    }
    row.clear();
  }

  boolean areWholeRows(int partCount) {
    return !columns.isEmpty() && partCount % columns.size() == 0;
  }

  private void writeRow() {
    if (sink instanceof TableSink table) {
      table.writeRow(row);
      return;
    }
    for (int index = 0; index < columns.size(); index++) {
      row.appendTsv(index, false, textRows);
    }
    textRows.endRow();
  }

  /** Writes the value's encoding at {@code position}, and returns its end. */
  private int encodeValue(DataType type, byte[] bytes, int start, int end, int position) {
    if (type.kind() == DataType.Kind.OPTIONAL) {
      position = Encoders.writeLong(start > end ? 0 : 1, encoded, position);
      return start > end
          ? position
          : encodeValue(type.getElementType(), bytes, start, end, position);
    }
    if (type.kind() == DataType.Kind.TEXT || type.kind() == DataType.Kind.BYTES) {
      return Encoders.writeBytes(bytes, start, end, encoded, position);
    }
    Object value =
        switch (type.kind()) {
          case DOUBLE -> Double.parseDouble(new String(bytes, start, end - start, US_ASCII));
          case DECIMAL -> new BigDecimal(new String(bytes, start, end - start, US_ASCII));
          case INSTANT ->
              Instant.EPOCH.plus(Numbers.parseLong(bytes, start, end), ChronoUnit.MICROS);
          default -> Numbers.parseLong(bytes, start, end);
        };
    return encodeObject(type, value, position);
  }

  private int encodeObject(DataType type, @Nullable Object value, int position) {
    if (type.kind() == DataType.Kind.OPTIONAL) {
      position = Encoders.writeLong(value == null ? 0 : 1, encoded, position);
      return encodeObject(type.getElementType(), value, position);
    }
    return switch (value) {
      case null -> position;
      case BigDecimal number -> Encoders.writeDecimal(number, encoded, position);
      case BigInteger number when type.kind() == DataType.Kind.DECIMAL ->
          Encoders.writeDecimal(new BigDecimal(number), encoded, position);
      case BigInteger number when number.bitLength() >= Long.SIZE ->
          throw new IllegalArgumentException(number + " exceeds 64 bits; declare it as a Decimal");
      case Text text ->
          Encoders.writeBytes(
              TextAccess.getBytes(text),
              TextAccess.getStart(text),
              TextAccess.getEnd(text),
              encoded,
              position);
      case byte[] bytes -> Encoders.writeBytes(bytes, 0, bytes.length, encoded, position);
      case Instant time -> Encoders.writeInstant(time, encoded, position);
      case Double number -> Encoders.writeDouble(number, encoded, position);
      case LocalDate date -> Encoders.writeLong(date.toEpochDay(), encoded, position);
      case Boolean flag -> Encoders.writeLong(flag ? 1 : 0, encoded, position);
      default -> Encoders.writeLong(((Number) value).longValue(), encoded, position);
    };
  }

  private static EncodedColumn parseColumn(String declaration) {
    String[] parts = declaration.split(" ", 3);
    String[] kind = parts[0].toLowerCase(Locale.ROOT).replace("instant", "timestamp").split(",", 2);
    return DeclaredColumns.createColumn(
        parts[2], kind[0], kind.length > 1 ? kind[1] : null, parts[1].equals("optional"));
  }
}
