package dev.millrace.format.parquet;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Numbers;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.ColumnVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.parquet.format.Type;

/** Decimals, whose unscaled value is an integer or big-endian bytes in two's complement. */
final class DecimalColumn extends ValueColumn {
  private final int scale;
  private final boolean isBinary;

  DecimalColumn(String name, LeafReader reader, int scale) {
    super(name, reader);
    this.scale = scale;
    Type type = reader.leaf.element.getType();
    isBinary = type != Type.INT32 && type != Type.INT64;
  }

  @Override
  Object readValue(int row) {
    return getDecimal(row);
  }

  @Override
  public boolean tryFillVector(DataType.Kind kind, int rowCount, ColumnVector vector) {
    vector.parameter = scale;
    return kind == DataType.Kind.DECIMAL
        && (scale & ~ColumnVector.MAX_SCALE) == 0
        && reader.fillVector(vector)
        && (!isBinary || tryConvertBytes(rowCount, vector));
  }

  @Override
  public BigDecimal getDecimal(int row) {
    long bits = readBits(row);
    if (!isBinary) {
      return Numbers.createDecimal(bits, scale);
    }
    int start = ByteRange.getStart(bits);
    int length = ByteRange.getEnd(bits) - start;
    if (length == 0) {
      throw createValueError("the decimal has no bytes");
    }
    long unscaled = reader.bytes[start];
    for (int index = start + 1; index < start + length; index++) {
      if (unscaled << Byte.SIZE >> Byte.SIZE != unscaled) {
        return new BigDecimal(new BigInteger(reader.bytes, start, length), scale);
      }
      unscaled = unscaled << Byte.SIZE | Byte.toUnsignedLong(reader.bytes[index]);
    }
    return Numbers.createDecimal(unscaled, scale);
  }

  /** Returns false unless each value has from 1 to 16 bytes, and fits in a long. */
  private boolean tryConvertBytes(int rowCount, ColumnVector vector) {
    vector.words = vector.buffer;
    for (int row = 0; row < rowCount; row++) {
      if (!reader.isNull(row)) {
        int start = ByteRange.getStart(reader.values[row]);
        int length = ByteRange.getEnd(reader.values[row]) - start;
        if (length == 0 || length > 2 * Long.BYTES) {
          return false;
        }
        int highLength = Math.max(0, length - Long.BYTES);
        long low = readSigned(start + highLength, length - highLength);
        if (highLength > 0 && readSigned(start, highLength) != low >> 63) {
          return false;
        }
        vector.buffer[row] = low;
      }
    }
    return true;
  }

  private long readSigned(int start, int length) {
    return Long.reverseBytes(Bytes.readPaddedWord(reader.bytes, start))
        >> (Long.SIZE - Byte.SIZE * length);
  }
}
