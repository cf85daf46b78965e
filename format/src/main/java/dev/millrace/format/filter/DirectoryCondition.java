package dev.millrace.format.filter;

import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.storage.StoragePath;
import java.util.function.Function;

/**
 * A predicate on a column that a file stores, a directory above it names, and the job reads. The
 * directory selects the rows, but the job gets the stored values, which must not be excluded ones.
 */
final class DirectoryCondition extends Condition {
  private final Condition byDirectories;
  private final Condition byStoredValues;
  private final StoragePath file;

  DirectoryCondition(Condition byDirectories, Condition byStoredValues, StoragePath file) {
    this.byDirectories = byDirectories;
    this.byStoredValues = byStoredValues;
    this.file = file;
  }

  @Override
  boolean test(int row) {
    boolean isSelected = byDirectories.test(row);
    if (isSelected && !byStoredValues.test(row)) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          "Cannot read %s: --where selects a row by its directory, but excludes the stored value that the job reads; rename the directories, or filter in map"
              .formatted(file));
    }
    return isSelected;
  }

  @Override
  public Coverage findCoverage(Function<BatchColumn, ColumnBounds> statistics) {
    Coverage coverage = byDirectories.findCoverage(statistics);
    return coverage == Coverage.ALL && byStoredValues.findCoverage(statistics) != Coverage.ALL
        ? Coverage.UNKNOWN
        : coverage;
  }

  @Override
  long retainRows(int firstRow, long rows) {
    long selected = byDirectories.retainRows(firstRow, rows);
    return byStoredValues.retainRows(firstRow, selected) == selected
        ? selected
        : super.retainRows(firstRow, rows);
  }
}
