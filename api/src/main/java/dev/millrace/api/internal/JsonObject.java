package dev.millrace.api.internal;

/** An immutable index of the top-level members of one JSON object. */
public final class JsonObject {
  private final byte[] bytes;

  /** The {@link ByteRange} of member i's name is at index 2i, and that of its value at 2i + 1. */
  private final long[] ranges;

  private final int rangeCount;

  JsonObject(byte[] bytes, long[] ranges, int rangeCount) {
    this.bytes = bytes;
    this.ranges = ranges;
    this.rangeCount = rangeCount;
  }

  /** Indexes a range, or throws unless it holds exactly one JSON object (RFC 8259). */
  public static JsonObject parse(byte[] bytes, int start, int end) {
    return new JsonParser(bytes, start, end, null, 0).parseDocument();
  }

  /**
   * Like {@link #parse}, for a line that is followed by its terminator.
   *
   * @param specialPositions from {@code firstIndex} on, the positions of all quotes, backslashes
   *     and control characters of the line, up to and including its LF
   */
  public static JsonObject parseIndexedLine(
      byte[] bytes, int start, int end, int[] specialPositions, int firstIndex) {
    return new JsonParser(bytes, start, end, specialPositions, firstIndex).parseDocument();
  }

  /** Returns the {@link ByteRange} of each element of the array in a range, as for members. */
  public static long[] parseElements(byte[] bytes, int start, int end) {
    return new JsonParser(bytes, start, end, null, 0).parseArrayDocument();
  }

  /** Checks the value of a line's member at {@code start}, and returns its {@link ByteRange}. */
  public static long parseMemberValue(byte[] bytes, int start, int end) {
    return new JsonParser(bytes, start, end, null, 0).parseMemberValue();
  }

  public int getMemberCount() {
    return rangeCount / 2;
  }

  /** Returns the {@link ByteRange} of a member's name, without its quotes. */
  public long getNameRange(int memberIndex) {
    return ranges[2 * memberIndex];
  }

  /** Returns a member's value, as {@link #findMember} does. */
  public long getValueRange(int memberIndex) {
    return ranges[2 * memberIndex + 1];
  }

  /** Like {@link #findMember}, but throws for an absent or null member. */
  public long getMember(String name) {
    long range = findMember(name);
    if (range == ByteRange.ABSENT) {
      throw new IllegalArgumentException(
          "JSON member \"" + name + "\" is absent or null; use findJsonField if it is optional");
    }
    return range;
  }

  /**
   * Returns the {@link ByteRange} of a member's value, without the quotes of a string, or {@link
   * ByteRange#ABSENT} for an absent or null member.
   */
  public long findMember(String name) {
    int matchIndex = -1;
    int asciiLength = isAscii(name) ? name.length() : -1;
    for (int index = 0; index < rangeCount; index += 2) {
      long range = ranges[index];
      boolean mayMatch =
          ByteRange.getEnd(range) - ByteRange.getStart(range) == asciiLength
              || asciiLength < 0
              || ByteRange.isEscaped(range);
      if (mayMatch && matchesName(range, name)) {
        if (matchIndex >= 0) {
          throw new IllegalArgumentException("JSON member \"" + name + "\" occurs more than once");
        }
        matchIndex = index;
      }
    }
    return matchIndex < 0 ? ByteRange.ABSENT : ranges[matchIndex + 1];
  }

  private boolean matchesName(long range, String name) {
    int start = ByteRange.getStart(range);
    int end = ByteRange.getEnd(range);
    if (ByteRange.isEscaped(range)) {
      byte[] unescaped = JsonStrings.unescape(bytes, start, end);
      return Utf8.matchPrefix(unescaped, 0, unescaped.length, name) == unescaped.length;
    }
    return Utf8.matchPrefix(bytes, start, end, name) == end;
  }

  private static boolean isAscii(String name) {
    int union = 0;
    for (int index = 0; index < name.length(); index++) {
      union |= name.charAt(index);
    }
    return union < 0x80;
  }
}
