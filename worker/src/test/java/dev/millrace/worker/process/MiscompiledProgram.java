package dev.millrace.worker.process;

import dev.millrace.api.internal.Bytes;
import java.nio.charset.StandardCharsets;

/**
 * A program from which C2 of JDK 25.0.3 removes the test {@code lastWordIndex >= 0}, unless loop
 * predication is disabled. The fault depends on the shape of these methods and on their profiles.
 */
final class MiscompiledProgram {
  private static byte[] outputBuffer = new byte[256];

  private MiscompiledProgram() {}

  /** The argument is the number of long strings that precede the short ones. */
  public static void main(String[] arguments) {
    String[] longStrings = {"a".repeat(14), "a".repeat(16), "a".repeat(25)};
    int longStringCount = Integer.parseInt(arguments[0]);
    for (int index = 0; index < longStringCount; index++) {
      writeString(longStrings[index % longStrings.length]);
    }
    for (int index = 0; index < 20_000; index++) {
      writeString("aaaa");
    }
  }

  private static int writeString(String string) {
    byte[] bytes = encodeString(string);
    return writeBytes(bytes, 0, bytes.length);
  }

  private static byte[] encodeString(String string) {
    byte[] bytes = string.getBytes(StandardCharsets.UTF_8);
    int index = findByte(bytes, 0, bytes.length, (byte) '?');
    index = Math.max(0, index - (bytes.length - string.length()));
    for (; index < string.length(); index++) {
      if (Character.isSurrogate(string.charAt(index))) {
        checkSurrogate(string, index);
      }
    }
    return bytes;
  }

  private static void checkSurrogate(String string, int index) {
    if (Character.isBmpCodePoint(string.codePointAt(index))) {
      throw new IllegalArgumentException("string has a surrogate at index " + index);
    }
  }

  private static int writeBytes(byte[] bytes, int start, int end) {
    boolean hasLineFeed = containsByte(bytes, start, end, (byte) '\n');
    if (hasLineFeed || containsByte(bytes, start, end, (byte) '\t')) {
      return -1;
    }
    System.arraycopy(bytes, start, outputBuffer, 0, end - start);
    return end - start;
  }

  private static boolean containsByte(byte[] bytes, int start, int end, byte target) {
    if (end - start < Long.BYTES) {
      return findByte(bytes, start, end, target) < end;
    }
    int lastWordIndex = end - Long.BYTES;
    long matches = Bytes.matchByte(Bytes.readWord(bytes, lastWordIndex), target);
    for (int index = start; index < lastWordIndex; index += Long.BYTES) {
      matches |= Bytes.matchByte(Bytes.readWord(bytes, index), target);
    }
    return matches != 0;
  }

  private static int findByte(byte[] bytes, int start, int end, byte target) {
    for (int index = start; index < end; index += Long.BYTES) {
      long match = Bytes.matchByte(readPaddedWord(bytes, index), target);
      if (match != 0) {
        return Math.min(end, index + Bytes.getMatchIndex(match));
      }
    }
    return end;
  }

  private static long readPaddedWord(byte[] bytes, int index) {
    return index <= bytes.length - Long.BYTES
        ? Bytes.readWord(bytes, index)
        : readLastWord(bytes, index);
  }

  private static long readLastWord(byte[] bytes, int index) {
    int lastWordIndex = bytes.length - Long.BYTES;
    if (lastWordIndex >= 0 && index < bytes.length) {
      return Bytes.readWord(bytes, lastWordIndex) >>> (8 * (index - lastWordIndex));
    }
    long word = 0;
    for (int position = bytes.length - 1; position >= index; position--) {
      word = (word << 8) | (bytes[position] & 0xFF);
    }
    return word;
  }
}
