package dev.millrace.engine.merge;

import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.segment.RecordCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges cursors by key, and each key's values by source index, whatever the order of the cursors.
 * The key is also valid after each successful {@link #nextValue}.
 */
public final class MergedRecords extends SortedRecords {
  private final PriorityQueue<RecordCursor> queue =
      new PriorityQueue<>(MergedRecords::compareCursors);
  private @Nullable RecordCursor current;

  MergedRecords(List<RecordCursor> cursors) {
    for (RecordCursor cursor : cursors) {
      if (cursor.nextKey()) {
        queue.add(cursor);
      }
    }
  }

  /** Returns the source index of the current value. */
  int getSourceIndex() {
    return Objects.requireNonNull(current).getSourceIndex();
  }

  @Override
  public boolean nextKey() {
    while (nextValue()) {
      // Skips unread values.
    }
    current = queue.poll();
    if (current == null) {
      return false;
    }
    keyLength = current.getKeyLength();
    if (keyBytes.length < current.getKeyBytes().length) {
      keyBytes = new byte[current.getKeyBytes().length];
    }
    System.arraycopy(current.getKeyBytes(), 0, keyBytes, 0, keyLength);
    return true;
  }

  @Override
  public boolean nextValue() {
    while (current != null) {
      if (current.nextValue()) {
        valueBytes = current.getValueBytes();
        valueOffset = current.getValueOffset();
        valueLength = current.getValueLength();
        return true;
      }
      if (current.nextKey()) {
        queue.add(current);
      }
      RecordCursor next = queue.peek();
      boolean hasSameKey =
          next != null
              && Arrays.equals(keyBytes, 0, keyLength, next.getKeyBytes(), 0, next.getKeyLength());
      current = hasSameKey ? queue.poll() : null;
    }
    return false;
  }

  private static int compareCursors(RecordCursor left, RecordCursor right) {
    int comparison =
        Arrays.compareUnsigned(
            left.getKeyBytes(),
            0,
            left.getKeyLength(),
            right.getKeyBytes(),
            0,
            right.getKeyLength());
    return comparison != 0
        ? comparison
        : Integer.compare(left.getSourceIndex(), right.getSourceIndex());
  }
}
