package dev.millrace.engine.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.api.internal.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Matches the lines that repeat a header's names, as the header spells them or without quotes. */
public final class HeaderPattern {
  private final byte[] line;
  private final byte[] unquotedLine;
  private final byte[] lastName;
  private final char delimiter;

  /** pandas names unnamed columns 0, 1 and so on, and rows of small integers permute those. */
  private final boolean hasLetter;

  public HeaderPattern(byte[] line, List<String> names, char delimiter) {
    String joinedNames = String.join(String.valueOf(delimiter), names);
    this.line = line;
    this.delimiter = delimiter;
    // One name has only two spellings, and a writer needs one of them for a record.
    unquotedLine = names.size() == 1 ? line : joinedNames.getBytes(UTF_8);
    lastName = names.getLast().split("\"", 2)[0].getBytes(UTF_8);
    hasLetter = joinedNames.chars().anyMatch(Character::isLetter);
  }

  /** Returns whether {@code bytes[start, end)} has the header's names in any order. */
  public boolean matchesAnyOrder(byte[] bytes, int start, int end) {
    if ((end - start != line.length && end - start != unquotedLine.length)
        || !Bytes.contains(bytes, start, end, lastName)
        || !hasLetter) {
      return matchesInOrder(bytes, start, end);
    }
    List<String> fields = sortFields(Arrays.copyOfRange(bytes, start, end));
    return fields.equals(sortFields(line)) || fields.equals(sortFields(unquotedLine));
  }

  boolean matchesInOrder(byte[] bytes, int start, int end) {
    return Arrays.equals(bytes, start, end, line, 0, line.length)
        || Arrays.equals(bytes, start, end, unquotedLine, 0, unquotedLine.length);
  }

  /** Returns a mask with bit {@code length % 64} set for the length of each matching line. */
  long getLengthMask() {
    return (1L << line.length) | (1L << unquotedLine.length);
  }

  private List<String> sortFields(byte[] bytes) {
    String separator = Pattern.quote(String.valueOf(delimiter));
    return Arrays.stream(new String(bytes, ISO_8859_1).split(separator, -1)).sorted().toList();
  }
}
