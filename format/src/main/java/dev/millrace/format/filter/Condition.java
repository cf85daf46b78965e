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
   * Takes 64 rows from {@code firstRow} as the bits of {@code rows}, and returns those for which
   * this is true. It may throw for any invalid value.
   */
  long retainRows(int firstRow, long rows) {
    for (long rest = rows; rest != 0; rest &= rest - 1) {
      if (!test(firstRow + Long.numberOfTrailingZeros(rest))) {
        rows ^= Long.lowestOneBit(rest);
      }
    }
    return rows;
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
    long retainRows(int firstRow, long rows) {
      long openRows = rows;
      for (int index = 0; index < operands.length && openRows != 0; index++) {
        long trueRows = operands[index].retainRows(firstRow, openRows);
        openRows = isConjunction ? trueRows : openRows & ~trueRows;
      }
      return isConjunction ? openRows : rows & ~openRows;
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
