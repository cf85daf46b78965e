package dev.millrace.api.internal;

/**
 * A range of an array and an "escaped" flag, packed in a long so that returning it allocates
 * nothing.
 */
public final class ByteRange {
  public static final long ABSENT = -1;

  private ByteRange() {}

  public static long of(int start, int end) {
    return ((long) start << 32) | end;
  }

  /** Returns a range whose content contains escape sequences if {@code isEscaped}. */
  public static long of(int start, int end, boolean isEscaped) {
    return of(start, end) | (isEscaped ? Long.MIN_VALUE : 0);
  }

  public static int getStart(long range) {
    return (int) (range >>> 32) & Integer.MAX_VALUE;
  }

  public static int getEnd(long range) {
    return (int) range;
  }

  public static boolean isEscaped(long range) {
    return range < 0;
  }
}
