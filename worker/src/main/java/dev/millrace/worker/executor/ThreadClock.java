package dev.millrace.worker.executor;

import java.io.IOException;
import java.io.RandomAccessFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads for how long the thread that creates it has run or waited for a processor. Thread-safe.
 *
 * <p>The file stays open, because opening it takes longer than reading it. It is no channel, which
 * an interrupt of the task would close.
 */
final class ThreadClock {
  private final @Nullable RandomAccessFile schedstat = openSchedstat();
  private final byte[] buffer = new byte[64];

  /** Returns the sum of the first two fields of {@code schedstat}, or 0 if it is unavailable. */
  synchronized long readRunnableNanos() {
    if (schedstat == null) {
      return 0;
    }
    try {
      schedstat.seek(0);
      int length = schedstat.read(buffer);
      long totalNanos = 0;
      long fieldNanos = 0;
      for (int index = 0, fieldCount = 0; index < length && fieldCount < 2; index++) {
        if (buffer[index] == ' ') {
          totalNanos += fieldNanos;
          fieldNanos = 0;
          fieldCount++;
        } else {
          fieldNanos = 10 * fieldNanos + buffer[index] - '0';
        }
      }
      return totalNanos;
    } catch (IOException _) {
      return 0;
    }
  }

  private static @Nullable RandomAccessFile openSchedstat() {
    try {
      return new RandomAccessFile("/proc/thread-self/schedstat", "r");
    } catch (IOException _) {
      return null;
    }
  }
}
