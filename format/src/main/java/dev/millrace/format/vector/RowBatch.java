package dev.millrace.format.vector;

import org.jspecify.annotations.Nullable;

/** Consecutive records of one file. It is valid until the next batch is read. */
public interface RowBatch {
  /** Returns the number of rows in the columns, including any that are not selected. */
  int getRowCount();

  /**
   * Returns the ascending indexes of the only rows that a program may read, or null for all rows.
   * The others are filtered or deleted. Only the first {@link #getSelectedCount} elements count.
   */
  default int @Nullable [] getSelectedRows() {
    return null;
  }

  default int getSelectedCount() {
    return getRowCount();
  }

  /** Returns the column of the records, whose children are the projection's fields. */
  BatchColumn getRecordColumn();

  String getUri();

  /** Returns a file offset that {@code --replay} resolves to the split that owns {@code row}. */
  long getOffset(int row);

  /** Returns a record for messages and the file of bad records, as one line. */
  byte[] formatRecord(int row);

  /** Returns whether a record is a line of CSV or TSV without a value, which may be padding. */
  default boolean isBlank(int row) {
    return false;
  }
}
