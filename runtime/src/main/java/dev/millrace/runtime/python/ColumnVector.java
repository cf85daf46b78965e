package dev.millrace.runtime.python;

import dev.millrace.api.internal.Numbers;
import dev.millrace.format.encoding.Encoders;
import dev.millrace.format.encoding.Lanes;
import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * One column of a {@link FrameType#PAIRS} frame. Its parts are a byte for each row that is 1 for
 * None, if any row is; the 32-bit offsets of texts, if the values are texts; the values, which
 * otherwise have 8 or 16 bytes each; and the 32-bit scale of those.
 */
final class ColumnVector {
  static final int PART_COUNT = 4;

  private final byte[] bytes;
  private final int nullsStart;
  private final int offsetsStart;
  private final int dataStart;
  private final int scale;

  /** The bytes of each value, or 0 for texts. */
  private final int width;

  ColumnVector(byte[] bytes, int[] partStarts, int firstPart, int rowCount) {
    this.bytes = bytes;
    nullsStart = partStarts[firstPart];
    offsetsStart = partStarts[firstPart + 1];
    dataStart = partStarts[firstPart + 2];
    scale = ByteArrays.getInt(bytes, partStarts[firstPart + 3]);
    width = offsetsStart < dataStart ? 0 : (partStarts[firstPart + 3] - dataStart) / rowCount;
  }

  boolean isNull(int row) {
    return nullsStart < offsetsStart && bytes[nullsStart + row] != 0;
  }

  long getWord(int row) {
    return ByteArrays.getLong(bytes, dataStart + width * row);
  }

  BigDecimal getDecimal(int row) {
    if (width == 0) {
      return Numbers.parseBigDecimal(bytes, getTextStart(row), getTextStart(row + 1));
    }
    long low = getWord(row);
    BigInteger high = BigInteger.valueOf(getHighWord(row) - (low >> 63)).shiftLeft(Long.SIZE);
    return new BigDecimal(high.add(BigInteger.valueOf(low)), scale);
  }

  /** Like {@link Lanes#storeDecimal}. */
  int storeDecimal(int row, long[] lanes, int index) {
    return width > 0 && getHighWord(row) == getWord(row) >> 63
        ? Lanes.storeCompactDecimal(getWord(row), scale, lanes, index)
        : Lanes.storeDecimal(getDecimal(row), lanes, index);
  }

  int writeText(int row, RecordBatch batch, int position) {
    return Encoders.writeBytes(bytes, getTextStart(row), getTextStart(row + 1), batch, position);
  }

  private long getHighWord(int row) {
    return width == Long.BYTES
        ? getWord(row) >> 63
        : ByteArrays.getLong(bytes, dataStart + width * row + Long.BYTES);
  }

  private int getTextStart(int row) {
    return dataStart + ByteArrays.getInt(bytes, offsetsStart + Integer.BYTES * row);
  }
}
