package dev.millrace.format.filter;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.table.predicate.RowPredicate.Like;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.function.Function;

/** A condition on the values of one column, which is false for a null. */
abstract class LeafCondition extends Condition {
  final NestedColumn column;

  LeafCondition(NestedColumn column) {
    this.column = column;
  }

  abstract boolean testValue(int row);

  /** Evaluates the values that {@code bounds}, which has limits, describes. */
  abstract Coverage findValueCoverage(BatchColumn limits, boolean mayHaveNan);

  @Override
  final boolean test(int row) {
    return !column.isNull(row) && testValue(row);
  }

  @Override
  public final Coverage findCoverage(Function<BatchColumn, ColumnBounds> statistics) {
    ColumnBounds bounds = statistics.apply(column.getLeaf());
    if (!bounds.mayHaveValues()) {
      return Coverage.NONE;
    }
    try {
      Coverage coverage =
          bounds.limits() == null
              ? Coverage.UNKNOWN
              : findValueCoverage(bounds.limits(), bounds.mayHaveNan());
      return coverage == Coverage.ALL && bounds.mayHaveNulls() ? Coverage.UNKNOWN : coverage;
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
      return Coverage.UNKNOWN; // A limit is no valid value.
    }
  }

  static LeafCondition createLike(NestedColumn column, Like like) {
    byte[] prefix = like.pattern().getPrefix();
    return new LeafCondition(column) {
      @Override
      boolean testValue(int row) {
        Text text = column.getLeaf().getText(row);
        return like.isNegated()
            != like.pattern()
                .matches(
                    TextAccess.getBytes(text), TextAccess.getStart(text), TextAccess.getEnd(text));
      }

      @Override
      Coverage findValueCoverage(BatchColumn limits, boolean mayHaveNan) {
        return !like.isNegated()
                && (comparePrefix(limits.getText(0)) > 0 || comparePrefix(limits.getText(1)) < 0)
            ? Coverage.NONE
            : Coverage.UNKNOWN;
      }

      private int comparePrefix(Text limit) {
        byte[] bytes = limit.toByteArray();
        return Arrays.compareUnsigned(
            Arrays.copyOf(bytes, Math.min(bytes.length, prefix.length)), prefix);
      }
    };
  }

  static Condition createNullTest(NestedColumn column, boolean isNegated) {
    return new Condition() {
      @Override
      boolean test(int row) {
        return column.isNull(row) != isNegated;
      }

      @Override
      public Coverage findCoverage(Function<BatchColumn, ColumnBounds> statistics) {
        ColumnBounds bounds = statistics.apply(column.getLeaf());
        if (bounds.mayHaveNulls() == bounds.mayHaveValues()) {
          return Coverage.UNKNOWN;
        }
        return bounds.mayHaveNulls() != isNegated ? Coverage.ALL : Coverage.NONE;
      }
    };
  }
}
