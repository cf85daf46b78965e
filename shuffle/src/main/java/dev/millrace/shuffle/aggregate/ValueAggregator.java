package dev.millrace.shuffle.aggregate;

import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.Aggregates.Column;
import dev.millrace.format.record.Aggregates.ColumnType;
import dev.millrace.format.record.Aggregates.Operator;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.TaskFailure;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Folds values of the encoding {@link Encoding#AGGREGATE} into one. An integer sum has 128 bits,
 * which 2^64 addends cannot overflow. This is the reference code, which a sequential run uses
 * alone.
 */
public sealed class ValueAggregator permits ValueFolder {
  /** Aligning two decimals takes time and memory in proportion to the difference of scales. */
  private static final int MAX_DECIMAL_SCALE = 1000;

  /** An integer sum that does not fit in the type of its column. */
  public record Overflow(int columnIndex, BigInteger total) {}

  final Column[] columns;
  private final Decoder decoder = new Decoder();
  final RecordBatch result = new RecordBatch(1, 0);
  private final long[] halves = new long[2];
  boolean isEmpty = true;

  // By column index: the halves of an integer, a decimal, or any other column's encoding.
  private final long[] lows;
  private final long[] highs;
  private final BigDecimal[] decimals;
  private final byte[][] extremes;
  private final int[] extremeLengths;

  public ValueAggregator(Aggregates aggregates) {
    columns = aggregates.columns().toArray(Column[]::new);
    lows = new long[columns.length];
    highs = new long[columns.length];
    decimals = new BigDecimal[columns.length];
    extremes = new byte[columns.length][0];
    extremeLengths = new int[columns.length];
  }

  /**
   * Folds an encoded value into those that were added since {@link #finishValue}.
   *
   * @throws TaskFailure if a decimal's scale is beyond the limit
   */
  public void addValue(byte[] bytes, int offset, int length) {
    decoder.reset(bytes, offset, length);
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].type() == ColumnType.DECIMAL) {
        foldDecimal(index, decoder.readDecimal());
      } else if (isInteger(index)) {
        foldInteger(index);
      } else {
        foldExtreme(index);
      }
    }
    isEmpty = false;
  }

  /** Returns the first sum of the added values that could not be decoded, or null. */
  public @Nullable Overflow findOverflow() {
    for (int index = 0; index < columns.length; index++) {
      long low = lows[index];
      if (highs[index] != low >> 63
          || (low != (int) low && columns[index].type() == ColumnType.INT)) {
        return new Overflow(
            (int) Stream.of(columns).limit(index).filter(column -> !column.isPresence()).count(),
            LaneOperations.toBigInteger(highs[index], low));
      }
    }
    return null;
  }

  /**
   * Encodes the fold of at least one value at the start of {@link #getValueBytes}, and returns its
   * length. The next value starts a new fold.
   */
  public int finishValue() {
    return encodeResult(Encoding.AGGREGATE);
  }

  /** Like {@link #finishValue}, but in {@link Encoding#VALUE}; requires that no sum overflows. */
  public int finishTotal() {
    return encodeResult(Encoding.VALUE);
  }

  /** Like {@link #finishTotal}, but formats the columns, which must all be integers or decimals. */
  public void finishNumbers(RowBuffer row) {
    for (int index = 0; index < columns.length; index++) {
      if (isInteger(index)) {
        row.appendLong(lows[index]);
      } else {
        row.appendToken(decimals[index].toPlainString());
      }
    }
    isEmpty = true;
  }

  /** Returns a padded array. */
  public byte[] getValueBytes() {
    return result.getBytes();
  }

  private int encodeResult(Encoding encoding) {
    int position = 0;
    for (int index = 0; index < columns.length; index++) {
      if (columns[index].type() == ColumnType.DECIMAL) {
        position = Encoders.writeDecimal(decimals[index], result, position);
      } else if (isInteger(index)) {
        position =
            encoding == Encoding.VALUE
                ? Encoders.writeLong(lows[index], result, position)
                : Encoders.writeWideVarint(highs[index], lows[index], result, position);
        // An empty Optional is the integer 0, without a value.
        index +=
            encoding == Encoding.VALUE && columns[index].isPresence() && lows[index] == 0 ? 1 : 0;
      } else {
        position =
            Encoders.writeLastBytes(extremes[index], 0, extremeLengths[index], result, position);
      }
    }
    isEmpty = true;
    return position;
  }

  private boolean isInteger(int index) {
    return columns[index].type() == ColumnType.LONG || columns[index].type() == ColumnType.INT;
  }

  private void foldInteger(int index) {
    decoder.readWideVarint(halves);
    long low = halves[1];
    if (!isEmpty && columns[index].operator() == Operator.SUM) {
      lows[index] += low;
      highs[index] += halves[0] + (Long.compareUnsigned(lows[index], low) < 0 ? 1 : 0);
    } else if (isEmpty || isPreferred(index, Long.compare(low, lows[index]))) {
      lows[index] = low;
      highs[index] = halves[0];
    }
  }

  private void foldDecimal(int index, BigDecimal value) {
    if (value.scale() > MAX_DECIMAL_SCALE || value.scale() < -MAX_DECIMAL_SCALE) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          "An aggregated decimal has the scale %d, but the limit is %d in either direction"
              .formatted(value.scale(), MAX_DECIMAL_SCALE));
    }
    BigDecimal current = decimals[index];
    if (isEmpty) {
      decimals[index] = value;
    } else if (columns[index].operator() == Operator.SUM) {
      decimals[index] = current.add(value);
    } else {
      int order = value.compareTo(current);
      if (order == 0 ? value.scale() > current.scale() : isPreferred(index, order)) {
        decimals[index] = value;
      }
    }
  }

  /** Compares encodings, whose byte order is the order of their values. */
  private void foldExtreme(int index) {
    int start = decoder.getPosition();
    skipColumn(index);
    int end = decoder.getPosition();
    byte[] source = decoder.getBytes();
    if (isEmpty
        || isPreferred(
            index,
            Arrays.compareUnsigned(
                source, start, end, extremes[index], 0, extremeLengths[index]))) {
      if (extremes[index].length < end - start) {
        extremes[index] = new byte[end - start + 2 * Long.BYTES];
      }
      System.arraycopy(source, start, extremes[index], 0, end - start);
      extremeLengths[index] = end - start;
    }
  }

  private void skipColumn(int index) {
    switch (columns[index].type()) {
      case DOUBLE -> decoder.readDouble();
      case INSTANT -> decoder.readInstant();
      case INT, LONG, DECIMAL -> throw new AssertionError(columns[index]);
      case BYTES -> {
        if (index == columns.length - 1) {
          decoder.skipLastBytes();
        } else {
          decoder.skipBytes();
        }
      }
    }
  }

  private boolean isPreferred(int index, int order) {
    return columns[index].operator() == Operator.MIN ? order < 0 : order > 0;
  }
}
