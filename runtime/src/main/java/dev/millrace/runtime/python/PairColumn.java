package dev.millrace.runtime.python;

import dev.millrace.format.encoding.DataType.Kind;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.encoding.Lanes;
import dev.millrace.format.record.Aggregates.Column;
import dev.millrace.format.record.Aggregates.ColumnType;
import dev.millrace.format.record.Aggregates.Operator;
import dev.millrace.format.record.RecordBatch;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one of a job's {@code KEY_COLUMNS} or {@code AGGREGATES}. An aggregated int is a
 * decimal, and so has no limit. The engine's fold has no null: an optional sum follows a flag, and
 * an optional minimum or maximum is folded as bytes, in whose order None loses.
 */
final class PairColumn {
  /** In the form of {@link PythonProgram#addOutputColumns}. */
  final String declaration;

  private final @Nullable Operator operator;
  private final Kind kind;
  private final boolean isOptional;
  private final ColumnType type;
  private final boolean isFoldedAsBytes;
  private final int nullMarker;

  /** Parses "key", "sum", "min" or "max", a space and the {@link #declaration}. */
  PairColumn(String line) {
    String[] words = line.split(" ", 4);
    declaration = line.substring(words[0].length() + 1);
    operator = words[0].equals("key") ? null : Operator.valueOf(words[0].toUpperCase(Locale.ROOT));
    kind = Kind.valueOf(words[1].split(",", 2)[0]);
    isOptional = words[2].equals("optional");
    type =
        switch (kind) {
          case TEXT, BYTES -> ColumnType.BYTES;
          case DECIMAL -> ColumnType.DECIMAL;
          case LONG -> isKey() ? ColumnType.LONG : ColumnType.DECIMAL;
          default -> ColumnType.LONG;
        };
    isFoldedAsBytes = operator != Operator.SUM && (isOptional || type == ColumnType.BYTES);
    nullMarker = operator == Operator.MIN ? 1 : 0;
  }

  boolean isKey() {
    return operator == null;
  }

  /** Returns the engine's aggregates for this column; none for a key. */
  List<Column> listAggregates() {
    if (operator == null) {
      return List.of();
    }
    var column = new Column(operator, isFoldedAsBytes ? ColumnType.BYTES : type);
    return isOptional && !isFoldedAsBytes
        ? List.of(new Column(Operator.MAX, ColumnType.LONG), column)
        : List.of(column);
  }

  /** Writes bytes that have the order of the values, and returns their end. */
  int writeOrdered(ColumnVector vector, int row, RecordBatch batch, int position) {
    if (isOptional) {
      position = Encoders.writeLong(nullMarker ^ (vector.isNull(row) ? 0 : 1), batch, position);
      if (vector.isNull(row)) {
        return position;
      }
    }
    if (type != ColumnType.DECIMAL) {
      return type == ColumnType.BYTES
          ? vector.writeText(row, batch, position)
          : Encoders.writeLong(getWord(vector, row), batch, position);
    }
    BigDecimal number = vector.getDecimal(row);
    position = Encoders.writeDecimalKey(number, batch, position);
    // Of two equal decimals, the larger scale wins.
    int rank = operator == Operator.MIN ? -number.scale() : number.scale();
    return isKey() ? position : Encoders.writeLong(rank, batch, position);
  }

  /** The inverse of {@link #writeOrdered}. */
  @Nullable Object readOrdered(Decoder decoder) {
    if (isOptional && decoder.readLong() == nullMarker) {
      return null;
    }
    if (type != ColumnType.DECIMAL) {
      return kind == Kind.TEXT ? decoder.readText() : readWordOrBytes(decoder);
    }
    BigDecimal number = decoder.readDecimalKey();
    int sign = operator == Operator.MIN ? -1 : 1;
    return toObject(isKey() ? number : number.setScale(sign * (int) decoder.readLong()));
  }

  /** Like the methods of {@link Lanes}. Requires that no column is folded as bytes. */
  int storeValue(ColumnVector vector, int row, long[] lanes, int index) {
    if (isOptional) {
      index = Lanes.storeLong(vector.isNull(row) ? 0 : 1, lanes, index);
      if (vector.isNull(row)) {
        return Lanes.storeCompactDecimal(0, 0, lanes, index);
      }
    }
    return type == ColumnType.DECIMAL
        ? vector.storeDecimal(row, lanes, index)
        : Lanes.storeLong(getWord(vector, row), lanes, index);
  }

  /** Writes the encoding {@code AGGREGATE}. Overwrites the bytes of {@code scratch}. */
  int writeValue(
      ColumnVector vector, int row, RecordBatch batch, int position, RecordBatch scratch) {
    if (isFoldedAsBytes) {
      int length = writeOrdered(vector, row, scratch, 0);
      return Encoders.writeBytes(scratch.getBytes(), 0, length, batch, position);
    }
    if (isOptional) {
      position = Encoders.writeVarint(vector.isNull(row) ? 0 : 1, batch, position);
    }
    return type == ColumnType.DECIMAL
        ? Encoders.writeDecimal(
            vector.isNull(row) ? BigDecimal.ZERO : vector.getDecimal(row), batch, position)
        : Encoders.writeVarint(getWord(vector, row), batch, position);
  }

  /** Reads a total in the encoding {@code VALUE}. */
  @Nullable Object readTotal(Decoder decoder) {
    if (isFoldedAsBytes) {
      byte[] bytes = decoder.readBytes();
      return readOrdered(new Decoder().reset(bytes, 0, bytes.length));
    }
    boolean isNull = isOptional && decoder.readLong() == 0;
    Object total =
        type == ColumnType.DECIMAL ? toObject(decoder.readDecimal()) : readWordOrBytes(decoder);
    return isNull ? null : total;
  }

  /** Returns a word whose signed order is the order of the values. */
  private long getWord(ColumnVector vector, int row) {
    long word = vector.getWord(row);
    if (kind == Kind.DOUBLE) {
      double number = Double.longBitsToDouble(word);
      word = Double.doubleToLongBits(isKey() ? number + 0.0 : number);
      return word ^ ((word >> 63) >>> 1);
    }
    return word;
  }

  private Object readWordOrBytes(Decoder decoder) {
    return switch (kind) {
      case BYTES -> decoder.readBytes();
      case BOOLEAN -> decoder.readLong() != 0;
      case DOUBLE -> Lanes.toDouble(decoder.readLong());
      case DATE -> LocalDate.ofEpochDay(decoder.readLong());
      case INSTANT -> Instant.EPOCH.plus(decoder.readLong(), ChronoUnit.MICROS);
      default -> decoder.readLong();
    };
  }

  private Object toObject(BigDecimal number) {
    return kind == Kind.LONG ? number.toBigIntegerExact() : number;
  }
}
