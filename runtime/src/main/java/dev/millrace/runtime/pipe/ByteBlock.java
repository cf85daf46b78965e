package dev.millrace.runtime.pipe;

import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.TaskFailure;
import java.util.Arrays;

/** A growable byte buffer. */
public final class ByteBlock {
  /** The capacity of a Linux pipe. */
  static final int TARGET_BYTES = 64 << 10;

  private static final int MAX_BYTES = 512 << 20;

  private byte[] bytes = new byte[256];
  private int length;

  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /** Returns whether the block should be sent. A full block still accepts bytes. */
  public boolean isFull() {
    return length >= TARGET_BYTES;
  }

  /** Appends {@code source[start, end)}. */
  public void appendBytes(byte[] source, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(source, start, bytes, length, end - start);
    length += end - start;
  }

  public void appendByte(int value) {
    reserveBytes(1);
    bytes[length++] = (byte) value;
  }

  /** Appends four bytes, least significant first. */
  public void appendInt(int value) {
    reserveBytes(Integer.BYTES);
    ByteArrays.setInt(bytes, length, value);
    length += Integer.BYTES;
  }

  public void appendLong(long value) {
    reserveBytes(Long.BYTES);
    ByteArrays.setLong(bytes, length, value);
    length += Long.BYTES;
  }

  public int getLastInt() {
    return ByteArrays.getInt(bytes, length - Integer.BYTES);
  }

  public void removePrefix(int byteCount) {
    if (byteCount > 0) {
      length -= byteCount;
      System.arraycopy(bytes, byteCount, bytes, 0, length);
    }
  }

  public void truncate(int newLength) {
    length = newLength;
  }

  public void clear() {
    length = 0;
  }

  /** Compares the content with {@code other[start, end)} as unsigned bytes. */
  public int compareBytes(byte[] other, int start, int end) {
    return Arrays.compareUnsigned(bytes, 0, length, other, start, end);
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - length) {
      growArray((long) length + byteCount);
    }
  }

  private void growArray(long requiredBytes) {
    if (requiredBytes > MAX_BYTES) {
      throw new TaskFailure(
          TaskFailure.Kind.MEMORY_LIMIT,
          "A record exchanged with a child process exceeds the limit of " + MAX_BYTES + " bytes");
    }
    long slackBytes = Math.max(Math.min(requiredBytes, TARGET_BYTES), length / 4);
    bytes = Arrays.copyOf(bytes, (int) (requiredBytes + slackBytes));
  }
}
