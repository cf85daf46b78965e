package dev.millrace.format.parquet;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.ColumnVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.parquet.format.Type;

/** Signed and unsigned integers. */
final class IntegerColumn extends ValueColumn {
  private final long mask;
  private final boolean isUnsigned;

  IntegerColumn(String name, LeafReader reader, boolean isUnsigned) {
    super(name, reader);
    this.isUnsigned = isUnsigned;
    mask = isUnsigned && reader.leaf.element.getType() == Type.INT32 ? 0xFFFF_FFFFL : -1;
  }

  @Override
  Object readValue(int row) {
    long value = readBits(row) & mask;
    if (isUnsigned && value < 0) {
      return new BigInteger(Long.toUnsignedString(value));
    }
    return value;
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    reader.fillVector(vector);
    return switch (kind) {
      case LONG -> !isUnsigned || reader.fitsBits(rowCount, Long.SIZE - 1, false);
      case INT -> reader.fitsBits(rowCount, Integer.SIZE - 1, !isUnsigned);
      default -> false;
    };
  }

  @Override
  public long getLong(int row) {
    long value = readBits(row) & mask;
    if (isUnsigned && value < 0) {
      throw createInexactError(row, "a long");
    }
    return value;
  }

  @Override
  public boolean getBoolean(int row) {
    long value = readBits(row);
    if (value != 0 && value != 1) {
      throw createInexactError(row, "a boolean");
    }
    return value == 1;
  }

  @Override
  public double getDouble(int row) {
    long value = readBits(row) & mask;
    return value >>> 53 == 0 ? (double) value : super.getDouble(row);
  }

  @Override
  public BigDecimal getDecimal(int row) {
    long value = readBits(row) & mask;
    return isUnsigned && value < 0
        ? new BigDecimal(Long.toUnsignedString(value))
        : BigDecimal.valueOf(value);
  }
}
