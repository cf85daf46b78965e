package dev.millrace.engine.format.parquet;

import dev.millrace.api.Text;
import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import java.math.BigDecimal;
import org.apache.parquet.format.Type;

/** Floating-point numbers of 16, 32 and 64 bits. */
final class FloatingPointColumn extends ValueColumn {
  private final Type type;

  FloatingPointColumn(String name, LeafReader reader) {
    super(name, reader);
    type = reader.leaf.element.getType();
  }

  @Override
  Object readValue(int row) {
    return getDouble(row);
  }

  @Override
  public double getDouble(int row) {
    long bits = readBits(row);
    if (type == Type.DOUBLE) {
      return Double.longBitsToDouble(bits);
    }
    return type == Type.FLOAT
        ? Float.intBitsToFloat((int) bits)
        : Float.float16ToFloat(
            (short) Bytes.readPaddedWord(reader.bytes, ByteRange.getStart(bits)));
  }

  @Override
  public float getFloat(int row) {
    double value = getDouble(row);
    return (float) value == value || Double.isNaN(value) ? (float) value : super.getFloat(row);
  }

  @Override
  public long getLong(int row) {
    double value = getDouble(row);
    if (value != Math.rint(value) || value < -0x1p63 || value >= 0x1p63) {
      throw createInexactError(row, "a long");
    }
    return (long) value;
  }

  /** Returns the shortest decimal that identifies the number, as a text format would hold it. */
  @Override
  public BigDecimal getDecimal(int row) {
    if (!Double.isFinite(getDouble(row))) {
      throw createInexactError(row, "a decimal");
    }
    return new BigDecimal(formatValue(row));
  }

  @Override
  public Text getText(int row) {
    return Text.of(formatValue(row));
  }

  private String formatValue(int row) {
    double value = getDouble(row);
    return type == Type.DOUBLE ? Double.toString(value) : Float.toString((float) value);
  }
}
