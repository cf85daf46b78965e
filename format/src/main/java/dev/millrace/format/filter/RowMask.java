package dev.millrace.format.filter;

import dev.millrace.format.vector.BatchColumn;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which of some consecutive rows a job reads. A row for which the predicate has no result is among
 * them, as a bad record.
 */
public final class RowMask {
  private static final int MAX_MESSAGE_COUNT = 1024;

  private final BitSet selected = new BitSet();
  private final BitSet failed = new BitSet();
  private final Map<Integer, String> messagesByRow = new HashMap<>();

  /** Returns the selected rows, which the caller may change. */
  public BitSet getRows() {
    return selected;
  }

  /** Evaluates a batch of decoded columns, whose first row has the index {@code firstRow} here. */
  public void selectVectors(Condition condition, int firstRow, int rowCount) {
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      int count = Math.min(Long.SIZE, rowCount - start);
      try {
        selectRuns(firstRow + start, condition.retainRows(start, -1L >>> (Long.SIZE - count)));
      } catch (IllegalArgumentException _) {
        for (int row = start; row < start + count; row++) {
          selectRow(condition, row, firstRow + row);
        }
      }
    }
  }

  private void selectRuns(int firstRow, long rows) {
    while (rows != 0) {
      long carried = rows + Long.lowestOneBit(rows); // Clears the lowest run, and sets its end.
      selected.set(
          firstRow + Long.numberOfTrailingZeros(rows),
          firstRow + Long.numberOfTrailingZeros(carried));
      rows &= carried;
    }
  }

  /** Evaluates a batch whose {@code records} are parsed one at a time. */
  public void selectRecords(Condition condition, BatchColumn records, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      try {
        records.checkRecord(row);
      } catch (IllegalArgumentException e) {
        addFailure(row, e);
        continue;
      }
      selectRow(condition, row, row);
    }
  }

  /** Stores the selected ones of {@code rowCount} rows, less {@code firstRow}; returns how many. */
  public int copyRows(int firstRow, int rowCount, int[] target) {
    int count = 0;
    long[] words = selected.get(firstRow, firstRow + rowCount).toLongArray();
    for (int index = 0; index < words.length; index++) {
      for (long word = words[index]; word != 0; word &= word - 1) {
        target[count++] = index * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
    }
    return count;
  }

  public boolean hasFailures() {
    return !failed.isEmpty();
  }

  /** Throws IllegalArgumentException if the predicate has no result for {@code row}. */
  public void checkRow(int row) {
    if (failed.get(row)) {
      throw new IllegalArgumentException(
          messagesByRow.getOrDefault(row, "--where: a column has an invalid value"));
    }
  }

  private void selectRow(Condition condition, int batchRow, int row) {
    try {
      selected.set(row, condition.test(batchRow));
    } catch (IllegalArgumentException e) {
      addFailure(row, e);
    }
  }

  private void addFailure(int row, IllegalArgumentException cause) {
    selected.set(row);
    failed.set(row);
    if (messagesByRow.size() < MAX_MESSAGE_COUNT) {
      messagesByRow.put(row, "--where: " + cause.getMessage());
    }
  }
}
