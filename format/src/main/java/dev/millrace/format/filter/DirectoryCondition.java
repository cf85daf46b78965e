package dev.millrace.format.filter;

import dev.millrace.format.vector.BatchColumn;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A condition on a column that both a file and a directory above it supply. Planning has pruned
 * other files by their directories, so a row with another result shows that rows may be missing.
 */
final class DirectoryCondition extends Condition {
  private final Condition stored;
  private final boolean directoryResult;
  private final Supplier<RuntimeException> failureFactory;

  DirectoryCondition(
      Condition stored, boolean directoryResult, Supplier<RuntimeException> failureFactory) {
    this.stored = stored;
    this.directoryResult = directoryResult;
    this.failureFactory = failureFactory;
  }

  @Override
  boolean test(int row) {
    if (stored.test(row) != directoryResult) {
      throw failureFactory.get();
    }
    return directoryResult;
  }

  @Override
  public Coverage findCoverage(Function<BatchColumn, ColumnBounds> statistics) {
    if (!directoryResult) {
      return Coverage.NONE;
    }
    return stored.findCoverage(statistics) == Coverage.ALL ? Coverage.ALL : Coverage.UNKNOWN;
  }
}
