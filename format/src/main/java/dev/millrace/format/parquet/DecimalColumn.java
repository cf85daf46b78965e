package dev.millrace.format.parquet;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.api.internal.Numbers;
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
  public BigDecimal getDecimal(int row) {
    long unscaled = readBits(row);
    if (isBinary) {
      byte[] bytes = reader.bytes;
      int start = ByteRange.getStart(unscaled);
      int end = ByteRange.getEnd(unscaled);
      if (start == end) {
        throw createValueError("the decimal has no bytes");
      }
      unscaled = bytes[start];
      for (int index = start + 1; index < end; index++) {
        if (unscaled << Byte.SIZE >> Byte.SIZE != unscaled) {
          return new BigDecimal(new BigInteger(bytes, start, end - start), scale);
        }
        unscaled = unscaled << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
      }
    }
    return Numbers.createDecimal(unscaled, scale);
  }
}
