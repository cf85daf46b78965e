package dev.millrace.format.parquet;

import dev.millrace.api.Text;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.ColumnVector;
import java.math.BigDecimal;
import java.math.MathContext;
import org.apache.parquet.format.Type;

/** Floating-point numbers of 16, 32 and 64 bits. */
final class FloatingPointColumn extends ValueColumn {
  private final Type storedType;

  /** Differs from the stored type if a table has promoted the column. */
  private Type type;

  /** From this magnitude on, several integers round to one value of the stored type. */
  private double exactIntegerLimit;

  FloatingPointColumn(String name, LeafReader reader) {
    super(name, reader);
    storedType = reader.leaf.element.getType();
    type = storedType;
    exactIntegerLimit = type == Type.DOUBLE ? 0x1p53 : type == Type.FLOAT ? 0x1p24 : 0x1p11;
  }

  /** Makes each value the double that equals it exactly, as Iceberg's other readers do. */
  void promoteToDouble() {
    type = Type.DOUBLE;
    exactIntegerLimit = 0x1p53;
  }

  boolean isDouble() {
    return type == Type.DOUBLE;
  }

  @Override
  Object readValue(int row) {
    return getDouble(row);
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    return kind == DataType.Kind.DOUBLE && storedType == Type.DOUBLE && reader.fillVector(vector);
  }

  /** Widens by the shortest decimal, so that 0.1 is the same double as in a text file. */
  @Override
  public double getDouble(int row) {
    double value = readStoredValue(row);
    return type == Type.DOUBLE ? value : Double.parseDouble(formatValue(row));
  }

  private double readStoredValue(int row) {
    long bits = readBits(row);
    if (storedType == Type.DOUBLE) {
      return Double.longBitsToDouble(bits);
    }
    return storedType == Type.FLOAT
        ? Float.intBitsToFloat((int) bits)
        : Float.float16ToFloat(
            (short) Bytes.readPaddedWord(reader.bytes, ByteRange.getStart(bits)));
  }

  @Override
  public float getFloat(int row) {
    double value = readStoredValue(row);
    if (type == Type.FIXED_LEN_BYTE_ARRAY) {
      return widenFloat16((float) value);
    }
    return (float) value == value || Double.isNaN(value) ? (float) value : super.getFloat(row);
  }

  @Override
  public long getLong(int row) {
    double value = readUnroundedValue(row);
    if (value != Math.rint(value) || Double.isInfinite(value)) {
      throw createInexactError(row, "a long");
    }
    return (long) value;
  }

  /** Returns the shortest decimal that identifies the number, as a text format would hold it. */
  @Override
  public BigDecimal getDecimal(int row) {
    if (!Double.isFinite(readStoredValue(row))) {
      throw createInexactError(row, "a decimal");
    }
    return new BigDecimal(formatValue(row));
  }

  @Override
  public Text getText(int row) {
    observeText();
    return Text.of(
        Double.isFinite(readUnroundedValue(row))
            ? formatNumber(getDecimal(row))
            : formatValue(row));
  }

  /** pandas stores an integer column with a null as DOUBLE, and thereby rounds long IDs. */
  private double readUnroundedValue(int row) {
    double value = readStoredValue(row);
    if (Math.abs(value) >= exactIntegerLimit && Double.isFinite(value)) {
      throw createValueError(
          formatValue(row)
              + " is too large for its floating-point column to hold every digit;"
              + " store it as an integer, or read it as a double");
    }
    return value;
  }

  private String formatValue(int row) {
    double value = readStoredValue(row);
    return type == Type.DOUBLE
        ? Double.toString(value)
        : Float.toString(type == Type.FLOAT ? (float) value : widenFloat16((float) value));
  }

  /** Returns the float of the shortest decimal that identifies the 16-bit number {@code value}. */
  static float widenFloat16(float value) {
    for (int digitCount = 1; Float.isFinite(value) && value != 0; digitCount++) {
      float candidate = new BigDecimal(value).round(new MathContext(digitCount)).floatValue();
      if (Float.floatToFloat16(candidate) == Float.floatToFloat16(value)) {
        return candidate;
      }
    }
    return value;
  }
}
