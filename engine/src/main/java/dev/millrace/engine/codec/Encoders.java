package dev.millrace.engine.codec;

import dev.millrace.api.internal.Bytes;
import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.program.RecordBatch;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The scalar encodings of docs/api.md, called by generated codecs. Each method writes at {@code
 * position}, may overwrite the batch's padding after its end, and returns that end.
 */
final class Encoders {
  /** A long in [-SMALL_LONG_LIMIT, SMALL_LONG_LIMIT) is the single byte {@code value + 128}. */
  static final int SMALL_LONG_LIMIT = 120;

  static final int MIN_SMALL_TAG = 128 - SMALL_LONG_LIMIT;
  static final int MAX_SMALL_TAG = 127 + SMALL_LONG_LIMIT;
  static final byte TERMINATOR = 0;

  /** Bytes 0 and 1 of a terminated string are written as ESCAPE followed by the byte plus 1. */
  static final byte ESCAPE = 1;

  /** The length up to which copying whole words is faster than System.arraycopy. */
  private static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

  private Encoders() {}

  static Object checkNotNull(@Nullable Object object, String name) {
    if (object == null) {
      throw new IllegalArgumentException(name.concat(" is null"));
    }
    return object;
  }

  static int writeLong(long value, RecordBatch batch, int position) {
    byte[] target = batch.reserveBytes(position + 1L + Long.BYTES);
    if (value >= -SMALL_LONG_LIMIT && value < SMALL_LONG_LIMIT) {
      target[position] = (byte) (value + 128);
      return position + 1;
    }
    int byteCount = Long.BYTES - (Long.numberOfLeadingZeros(value ^ (value >> 63)) >>> 3);
    target[position] = (byte) (value < 0 ? MIN_SMALL_TAG - byteCount : MAX_SMALL_TAG + byteCount);
    Bytes.writeWord(target, position + 1, Long.reverseBytes(value << (64 - 8 * byteCount)));
    return position + 1 + byteCount;
  }

  static int writeDoubleKey(double value, RecordBatch batch, int position) {
    return writeDouble(value == 0 ? 0.0 : value, batch, position);
  }

  static int writeDouble(double value, RecordBatch batch, int position) {
    long bits = Double.doubleToLongBits(value);
    long ordered = bits ^ ((bits >> 63) | Long.MIN_VALUE);
    Bytes.writeWord(
        batch.reserveBytes((long) position + Long.BYTES), position, Long.reverseBytes(ordered));
    return position + Long.BYTES;
  }

  static int writeDecimal(BigDecimal value, RecordBatch batch, int position) {
    byte[] unscaled = value.unscaledValue().toByteArray();
    return writeBytes(
        unscaled, 0, unscaled.length, batch, writeLong(value.scale(), batch, position));
  }

  /**
   * Writes the sign, the exponent and the significant digits; the last two inverted if negative.
   */
  static int writeDecimalKey(BigDecimal value, RecordBatch batch, int position) {
    int sign = value.signum();
    position = writeLong(sign, batch, position);
    if (sign == 0) {
      return position;
    }
    byte[] digits = value.unscaledValue().abs().toString().getBytes(StandardCharsets.US_ASCII);
    int digitCount = digits.length;
    while (digits[digitCount - 1] == '0') {
      digitCount--;
    }
    position = writeLong(sign * ((long) digits.length - value.scale()), batch, position);
    int end = writeBytes(digits, 0, digitCount, batch, position);
    if (sign < 0) {
      byte[] target = batch.getBytes();
      for (int index = position; index < end; index++) {
        target[index] = (byte) ~target[index];
      }
    }
    return end;
  }

  static int writeString(String string, RecordBatch batch, int position) {
    byte[] encoded = Utf8.encode(string);
    return writeBytes(encoded, 0, encoded.length, batch, position);
  }

  static int writeLastString(String string, RecordBatch batch, int position) {
    byte[] encoded = Utf8.encode(string);
    return writeLastBytes(encoded, 0, encoded.length, batch, position);
  }

  /** Writes the last column, which needs neither escapes nor a terminator. */
  static int writeLastBytes(byte[] source, int start, int end, RecordBatch batch, int position) {
    int length = end - start;
    byte[] target = batch.reserveBytes((long) position + length);
    if (length <= SHORT_COPY_BYTES && start <= source.length - SHORT_COPY_BYTES) {
      Bytes.writeWord(target, position, Bytes.readWord(source, start));
      Bytes.writeWord(target, position + Long.BYTES, Bytes.readWord(source, start + Long.BYTES));
    } else {
      System.arraycopy(source, start, target, position, length);
    }
    return position + length;
  }

  static int writeBytes(byte[] source, int start, int end, RecordBatch batch, int position) {
    int length = end - start;
    if (length <= SHORT_COPY_BYTES && start <= source.length - SHORT_COPY_BYTES) {
      long first = Bytes.readWord(source, start);
      long second = Bytes.readWord(source, start + Long.BYTES);
      // A match past the end of the range only causes the slow path.
      if ((Bytes.matchBelow(first, ESCAPE + 1) | Bytes.matchBelow(second, ESCAPE + 1)) == 0) {
        byte[] target = batch.reserveBytes(position + 1L + length);
        Bytes.writeWord(target, position, first);
        Bytes.writeWord(target, position + Long.BYTES, second);
        target[position + length] = TERMINATOR;
        return position + length + 1;
      }
    }
    return writeEscapedBytes(source, start, end, batch, position);
  }

  private static int writeEscapedBytes(
      byte[] source, int start, int end, RecordBatch batch, int position) {
    byte[] target = batch.reserveBytes(position + 1L + (end - start));
    int index = start;
    while (index < end) {
      long word = Bytes.readPaddedWord(source, index);
      Bytes.writeWord(target, position, word);
      int plainCount =
          Math.min(end - index, Bytes.getMatchIndex(Bytes.matchBelow(word, ESCAPE + 1)));
      index += plainCount;
      position += plainCount;
      if (plainCount < Long.BYTES && index < end) {
        target = batch.reserveBytes(position + 2L + (end - index));
        target[position++] = ESCAPE;
        target[position++] = (byte) (source[index++] + 1);
      }
    }
    target[position] = TERMINATOR;
    return position + 1;
  }
}
