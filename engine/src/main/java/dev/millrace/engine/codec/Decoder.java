package dev.millrace.engine.codec;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.api.internal.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the columns of one encoded key or value; the inverse of {@link Encoders}. */
public final class Decoder {
  private static final int MAX_RESTORED_ZEROS = 10_000;

  private byte[] bytes = {};
  private int position;
  private int end;

  /** Starts reading a range; returns this decoder. */
  @SuppressWarnings("ReferenceEquality") // Skipping a redundant store avoids the GC write barrier.
  public Decoder reset(byte[] source, int offset, int length) {
    if (bytes != source) {
      bytes = source;
    }
    position = offset;
    end = offset + length;
    return this;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  long readLong() {
    int tag = bytes[position++] & 0xFF;
    if (tag >= Encoders.MIN_SMALL_TAG && tag <= Encoders.MAX_SMALL_TAG) {
      return tag - 128L;
    }
    long sign = tag < 128 ? -1 : 0;
    int byteCount = tag < 128 ? Encoders.MIN_SMALL_TAG - tag : tag - Encoders.MAX_SMALL_TAG;
    long word = Long.reverseBytes(Bytes.readPaddedWord(bytes, position));
    position += byteCount;
    return ((word ^ sign) >>> (64 - 8 * byteCount)) ^ sign;
  }

  double readDouble() {
    long ordered = Long.reverseBytes(Bytes.readWord(bytes, position));
    position += Long.BYTES;
    return Double.longBitsToDouble(ordered ^ ((~ordered >> 63) | Long.MIN_VALUE));
  }

  BigDecimal readDecimal() {
    int scale = (int) readLong();
    return new BigDecimal(new BigInteger(readBytes()), scale);
  }

  /** Returns the number with the smallest scale, not below 0, that represents it. */
  BigDecimal readDecimalKey() {
    int sign = (int) readLong();
    if (sign == 0) {
      return BigDecimal.ZERO;
    }
    long exponent = sign * readLong();
    int inversion = sign >> 1;
    var digits = new StringBuilder();
    for (; bytes[position] != inversion; position++) {
      digits.append((char) (bytes[position] ^ inversion));
    }
    position++;
    int scale = Math.toIntExact(digits.length() - exponent);
    var magnitude = new BigDecimal(new BigInteger(digits.toString()), scale);
    if (scale < 0 && scale >= -MAX_RESTORED_ZEROS) {
      magnitude = magnitude.setScale(0);
    }
    return sign < 0 ? magnitude.negate() : magnitude;
  }

  Text readText() {
    byte[] content = readBytes();
    return TextAccess.wrapBytes(content, 0, content.length);
  }

  Text readLastText() {
    byte[] content = readLastBytes();
    return TextAccess.wrapBytes(content, 0, content.length);
  }

  String readString() {
    int start = position;
    return skipPlainBytes()
        ? new String(bytes, start, position - 1 - start, StandardCharsets.UTF_8)
        : new String(readEscapedBytes(), StandardCharsets.UTF_8);
  }

  String readLastString() {
    int start = position;
    return new String(bytes, start, skipLastBytes() - start, StandardCharsets.UTF_8);
  }

  byte[] readBytes() {
    int start = position;
    return skipPlainBytes() ? Arrays.copyOfRange(bytes, start, position - 1) : readEscapedBytes();
  }

  byte[] readLastBytes() {
    int start = position;
    return Arrays.copyOfRange(bytes, start, skipLastBytes());
  }

  /** Skips the last column; returns its end. */
  int skipLastBytes() {
    position = end;
    return end;
  }

  /**
   * Skips a string and its terminator, or returns false without moving if it contains an escape.
   */
  boolean skipPlainBytes() {
    int index = position;
    long match;
    while ((match = Bytes.matchBelow(Bytes.readPaddedWord(bytes, index), Encoders.ESCAPE + 1))
        == 0) {
      index += Long.BYTES;
    }
    index += Bytes.getMatchIndex(match);
    if (bytes[index] != Encoders.TERMINATOR) {
      return false;
    }
    position = index + 1;
    return true;
  }

  private byte[] readEscapedBytes() {
    int terminatorIndex = Bytes.findByte(bytes, position, end, Encoders.TERMINATOR);
    byte[] content = new byte[terminatorIndex - position];
    int length = 0;
    while (position < terminatorIndex) {
      byte current = bytes[position++];
      content[length++] = current == Encoders.ESCAPE ? (byte) (bytes[position++] - 1) : current;
    }
    position++;
    return Arrays.copyOf(content, length);
  }
}
