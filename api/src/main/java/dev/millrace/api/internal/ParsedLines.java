package dev.millrace.api.internal;

import org.jspecify.annotations.Nullable;

/** Tells the engine that this thread split a whole input line as CSV through its {@code Text}. */
public final class ParsedLines {
  public static final int NO_DELIMITER = -1;

  private static final ThreadLocal<ParsedLines> LATEST = ThreadLocal.withInitial(ParsedLines::new);

  private byte @Nullable [] bytes;
  private char delimiter;

  private ParsedLines() {}

  /** Records that {@code bytes[start, end)} is split, if it lies between line terminators. */
  public static void recordSplit(byte[] bytes, int start, int end, char delimiter) {
    if ((start == 0 || bytes[start - 1] == '\n')
        && end < bytes.length
        && (bytes[end] == '\n' || bytes[end] == '\r')) {
      ParsedLines latest = LATEST.get();
      latest.bytes = bytes;
      latest.delimiter = delimiter;
    }
  }

  /** Returns and clears the delimiter by which a line in {@code bytes} was last split. */
  @SuppressWarnings("ReferenceEquality") // The identity of the array is what matters.
  public static int takeDelimiter(byte[] bytes) {
    ParsedLines latest = LATEST.get();
    int delimiter = latest.bytes == bytes ? latest.delimiter : NO_DELIMITER;
    latest.bytes = null;
    return delimiter;
  }
}
