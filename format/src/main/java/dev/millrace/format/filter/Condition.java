package dev.millrace.format.filter;

import dev.millrace.format.vector.BatchColumn;
import java.util.List;
import java.util.function.Function;

/** A predicate, or a part of one, that is bound to the columns of one file. */
public abstract class Condition {
  /** For which of some rows a condition is true. With NONE or ALL, none has an invalid value. */
  public enum Coverage {
    NONE,
    UNKNOWN,
    ALL
  }

  /**
   * Evaluates one row of the current batch.
   *
   * @throws IllegalArgumentException if the result depends on an invalid value
   */
  abstract boolean test(int row);

  /** Evaluates the rows that {@code statistics} describe, without reading them. */
  public abstract Coverage findCoverage(Function<BatchColumn, ColumnBounds> statistics);

  /**
   * Moves those of the first {@code count} {@code rows} for which this is true to the front, and
   * returns their number. It may throw for any invalid value.
   */
  int retainRows(int[] rows, int count) {
    int retainedCount = 0;
    for (int index = 0; index < count; index++) {
      rows[retainedCount] = rows[index];
      retainedCount += test(rows[index]) ? 1 : 0;
    }
    return retainedCount;
  }

  static Condition createConstant(boolean value) {
    return new Junction(value, List.of());
  }

  /** AND or OR. An operand that decides the result hides invalid values in the others. */
  static final class Junction extends Condition {
    private final boolean isConjunction;
    private final Condition[] operands;

    Junction(boolean isConjunction, List<Condition> operands) {
      this.isConjunction = isConjunction;
      this.operands = operands.toArray(new Condition[0]);
    }

    @Override
    boolean test(int row) {
      IllegalArgumentException failure = null;
      for (Condition operand : operands) {
        try {
          if (operand.test(row) != isConjunction) {
            return !isConjunction;
          }
        } catch (IllegalArgumentException e) {
          failure = failure == null ? e : failure;
        }
      }
      if (failure != null) {
        throw failure;
      }
      return isConjunction;
    }

    @Override
    int retainRows(int[] rows, int count) {
      if (!isConjunction) {
        return super.retainRows(rows, count);
      }
      for (Condition operand : operands) {
        count = operand.retainRows(rows, count);
      }
      return count;
    }

    @Override
    public Coverage findCoverage(Function<BatchColumn, ColumnBounds> statistics) {
      Coverage result = isConjunction ? Coverage.ALL : Coverage.NONE;
      for (Condition operand : operands) {
        Coverage coverage = operand.findCoverage(statistics);
        if (coverage == (isConjunction ? Coverage.NONE : Coverage.ALL)) {
          return coverage;
        }
        result = coverage == Coverage.UNKNOWN ? coverage : result;
      }
      return result;
    }
  }
}
