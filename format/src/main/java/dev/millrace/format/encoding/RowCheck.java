package dev.millrace.format.encoding;

import dev.millrace.api.internal.Utf8;
import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.RowShape;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import org.jspecify.annotations.Nullable;

/**
 * Finds tab-separated rows that the next job would not read back as they were written. It keeps the
 * failure until the rows are flushed, where user code cannot hide it.
 */
public final class RowCheck {
  private final @Nullable TaskContext context;
  private int keyTabCount = -1;
  private @Nullable TaskFailure failure;

  /**
   * @param context receives the shapes of scalar keys; null if rows have none
   */
  public RowCheck(@Nullable TaskContext context) {
    this.context = context;
  }

  /** Checks the row from {@code start} to its LF. */
  public void checkRow(byte[] bytes, int start, int lineFeed) {
    // Every byte that readers drop or end a line at is below a space, as a signed value.
    if (bytes[start] < ' ' || bytes[lineFeed - 1] == '\r') {
      inspectRow(bytes, start, lineFeed);
    }
  }

  private void inspectRow(byte[] bytes, int start, int lineFeed) {
    if (lineFeed == start) {
      recordFailure("is empty, and an empty line is no record", bytes, start, lineFeed);
    } else if (bytes[lineFeed - 1] == '\r') {
      recordFailure("ends with a CR, which is read as part of CRLF", bytes, start, lineFeed);
    } else if (InputChunk.skipNonText(bytes, start) > start) {
      recordFailure(
          "starts with a byte order mark, NUL or Control-Z, which readers drop",
          bytes,
          start,
          lineFeed);
    }
  }

  /** Checks a scalar text key that has a column after it. */
  void checkKey(byte[] bytes, int start, int end, int tabCount) {
    if (tabCount != keyTabCount && context != null && failure == null) {
      keyTabCount = tabCount;
      try {
        context.addRowShape(new RowShape(tabCount, Utf8.quoteExcerpt(bytes, start, end), ""));
      } catch (TaskFailure mismatch) {
        failure = mismatch;
      }
    }
  }

  public void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  private void recordFailure(String problem, byte[] bytes, int start, int end) {
    if (failure == null) {
      failure =
          new TaskFailure(
              TaskFailure.Kind.USER_CODE,
              "Cannot write the row %s: it %s"
                  .formatted(Utf8.quoteExcerpt(bytes, start, end), problem));
    }
  }
}
