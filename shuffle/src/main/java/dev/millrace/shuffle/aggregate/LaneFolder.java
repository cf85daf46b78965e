package dev.millrace.shuffle.aggregate;

import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Folds values in their fixed-width form ({@link Aggregates.ColumnType}) into a state, which has
 * the same lanes. {@link LaneFolderGenerator} generates a subclass for each list of aggregates.
 * What does not fit in lanes is left to {@link ValueAggregator}. Thread-safe.
 */
public abstract class LaneFolder {
  /** The result of {@link #foldColumns} if every column was folded. */
  static final int FOLDED = -1;

  private static final int MAX_CACHED_COUNT = 256;

  /** Jobs with equal aggregates share their compiled code. */
  private static final Map<Aggregates, LaneFolder> INSTANCES = new ConcurrentHashMap<>();

  private final Aggregates aggregates;

  LaneFolder(Aggregates aggregates) {
    this.aggregates = aggregates;
  }

  /** Returns the folder of {@code aggregates}, which must have lanes. */
  public static LaneFolder getInstance(Aggregates aggregates) {
    if (INSTANCES.size() > MAX_CACHED_COUNT) {
      INSTANCES.clear();
    }
    return INSTANCES.computeIfAbsent(aggregates, LaneFolderGenerator::generateFolder);
  }

  /**
   * Folds the value at {@code lanes[start]} into the state at {@code offset}. If the result does
   * not fit, returns false, and leaves in {@code lanes} the value that remains to be folded.
   */
  public final boolean tryFold(long[] states, int offset, long[] lanes, int start) {
    int failedColumn = foldColumns(states, offset, lanes, start);
    if (failedColumn != FOLDED) {
      clearAddends(lanes, start, failedColumn);
    }
    return failedColumn == FOLDED;
  }

  /**
   * For each index from {@code firstIndex} on, calls {@link #tryFold} with the state at {@code
   * offsets[index]} and the lanes of record {@code start + index}. Returns the first index that has
   * a difference other than 0 or does not fit. The records end with such a difference, so that the
   * loop's one exit is in its profile even if all keys match.
   */
  public abstract int foldMatches(
      long[] states, int[] offsets, long[] differences, long[] lanes, int start, int firstIndex);

  /** Writes the state at {@code offset} in the encoding {@code AGGREGATE}; returns its end. */
  public abstract int encodeState(long[] states, int offset, RecordBatch target, int position);

  /** Like {@link #encodeState}, in the encoding {@code VALUE}. */
  abstract int encodeTotal(long[] states, int offset, RecordBatch target, int position);

  /** The inverse of {@link #encodeState}. Returns false if the value has no fixed-width form. */
  abstract boolean tryDecode(Decoder decoder, long[] lanes);

  /** Returns {@link #FOLDED}, or the first column that did not fit. Later ones are not folded. */
  abstract int foldColumns(long[] states, int offset, long[] lanes, int start);

  /** Zeroes the addends of the first columns. Folding a minimum or maximum again is harmless. */
  private void clearAddends(long[] lanes, int start, int columnCount) {
    for (Aggregates.Column column : aggregates.columns().subList(0, columnCount)) {
      if (column.operator() == Aggregates.Operator.SUM) {
        lanes[start] = 0;
        if (column.type() == Aggregates.ColumnType.DECIMAL) {
          lanes[start + 1] &= LaneOperations.SCALE_MASK;
        }
      }
      start += column.type().getLaneCount();
    }
  }
}
