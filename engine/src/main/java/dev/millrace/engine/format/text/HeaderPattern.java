package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;

/** Matches the lines that repeat a header, with its names in the same order or in another. */
public final class HeaderPattern {
  private final byte[] line;
  private final byte[] unquotedLine;
  private final char delimiter;

  /** Each leaves a spelling in which a writer can put the same values as a record. */
  private final List<byte[]> reorderedSpellings;

  /** The bytes of the spellings, without the bit for case. Most records start with another. */
  private final BitSet alphabet = new BitSet();

  public HeaderPattern(byte[] line, List<String> names, char delimiter) {
    String joinedNames = String.join(String.valueOf(delimiter), names);
    byte[] quotedLine = ('"' + String.join("\"" + delimiter + '"', names) + '"').getBytes(UTF_8);
    this.line = line;
    this.delimiter = delimiter;
    // One name has only two spellings, and a writer needs one of them for a record.
    unquotedLine = names.size() == 1 ? line : joinedNames.getBytes(UTF_8);
    // pandas names unnamed columns 0, 1 and so on, and rows of small integers permute those.
    reorderedSpellings =
        joinedNames.chars().anyMatch(Character::isLetter)
            ? List.of(line, Arrays.equals(line, unquotedLine) ? quotedLine : unquotedLine)
            : List.of();
    for (byte[] spelling : reorderedSpellings) {
      for (byte value : spelling) {
        alphabet.set(value & 0xdf);
      }
    }
  }

  /** Returns whether {@code bytes[start, end)} has the header's names in any order. */
  public boolean matchesAnyOrder(byte[] bytes, int start, int end) {
    for (byte[] spelling : reorderedSpellings) {
      if (end - start == spelling.length && isReordered(bytes, start, spelling)) {
        return true;
      }
    }
    return matchesInOrder(bytes, start, end);
  }

  boolean matchesInOrder(byte[] bytes, int start, int end) {
    return Arrays.equals(bytes, start, end, line, 0, line.length)
        || Arrays.equals(bytes, start, end, unquotedLine, 0, unquotedLine.length);
  }

  /** Returns a mask with bit {@code length % 64} set for the length of each matching line. */
  long getLengthMask() {
    long mask = (1L << line.length) | (1L << unquotedLine.length);
    for (byte[] spelling : reorderedSpellings) {
      mask |= 1L << spelling.length;
    }
    return mask;
  }

  private boolean isReordered(byte[] bytes, int start, byte[] spelling) {
    for (int index = 0; index < spelling.length; index++) {
      if (!alphabet.get(bytes[start + index] & 0xdf)) {
        return false;
      }
    }
    List<String> fields = splitFields(Arrays.copyOfRange(bytes, start, start + spelling.length));
    List<String> names = splitFields(spelling);
    return !fields.equals(names)
        && fields.stream().sorted().toList().equals(names.stream().sorted().toList());
  }

  /** Keeps quotes, but neither case nor padding. */
  private List<String> splitFields(byte[] bytes) {
    return new SampleRow(bytes, delimiter, null, 0)
        .values.stream().map(value -> value.toLowerCase(Locale.ROOT)).toList();
  }
}
