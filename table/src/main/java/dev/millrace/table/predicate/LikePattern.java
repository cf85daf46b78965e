package dev.millrace.table.predicate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The pattern of LIKE: {@code %} is any text, and {@code _} one code point. Case matters. */
public final class LikePattern {
  private static final int ANY_TEXT = -1;
  private static final int ANY_CHARACTER = -2;

  /** Unsigned bytes of UTF-8, and the two wildcards. */
  private final int[] elements;

  /**
   * @param escape the character after which a wildcard stands for itself, or empty for none
   */
  LikePattern(String pattern, String escape) {
    IntStream.Builder parsed = IntStream.builder();
    boolean isEscaped = false;
    for (String character : pattern.codePoints().mapToObj(Character::toString).toList()) {
      if (!isEscaped && character.equals(escape)) {
        isEscaped = true;
        continue;
      }
      if (!isEscaped && (character.equals("%") || character.equals("_"))) {
        parsed.add(character.equals("%") ? ANY_TEXT : ANY_CHARACTER);
      } else {
        for (byte value : character.getBytes(UTF_8)) {
          parsed.add(Byte.toUnsignedInt(value));
        }
      }
      isEscaped = false;
    }
    if (isEscaped) {
      throw new IllegalArgumentException(
          "the LIKE pattern '" + pattern + "' ends with its escape character");
    }
    elements = parsed.build().toArray();
  }

  /** Returns the UTF-8 bytes with which every match starts. */
  public byte[] getPrefix() {
    var prefix = new byte[(int) Arrays.stream(elements).takeWhile(value -> value >= 0).count()];
    for (int index = 0; index < prefix.length; index++) {
      prefix[index] = (byte) elements[index];
    }
    return prefix;
  }

  /** Takes UTF-8. It backtracks only to the latest {@code %}, so its time is never exponential. */
  public boolean matches(byte[] bytes, int start, int end) {
    int position = start;
    int index = 0;
    int retryIndex = -1;
    int retryPosition = start;
    while (position < end) {
      int element = index < elements.length ? elements[index] : Integer.MAX_VALUE;
      index++;
      if (element == Byte.toUnsignedInt(bytes[position])) {
        position++;
      } else if (element == ANY_CHARACTER) {
        position = skipCharacter(bytes, position, end);
      } else if (element == ANY_TEXT) {
        if (index == elements.length) {
          return true;
        }
        retryIndex = index;
        retryPosition = position;
      } else if (retryIndex >= 0) {
        index = retryIndex;
        retryPosition = skipCharacter(bytes, retryPosition, end);
        position = retryPosition;
      } else {
        return false;
      }
    }
    while (index < elements.length && elements[index] == ANY_TEXT) {
      index++;
    }
    return index == elements.length;
  }

  private static int skipCharacter(byte[] bytes, int position, int end) {
    do {
      position++;
    } while (position < end && (bytes[position] & 0xC0) == 0x80);
    return position;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LikePattern pattern && Arrays.equals(elements, pattern.elements);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(elements);
  }
}
