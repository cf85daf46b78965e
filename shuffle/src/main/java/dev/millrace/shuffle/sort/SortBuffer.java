package dev.millrace.shuffle.sort;

import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;

/** Holds records in memory until it is full, and sorts them. */
sealed interface SortBuffer permits AggregateBuffer, AppendBuffer {
  /**
   * Adds the records from {@code startIndex} on, and returns the index of the first that did not
   * fit, or the record count. An empty buffer accepts at least one record.
   */
  int addRecords(RecordBatch batch, int startIndex);

  /** Returns the records by sort key (see {@link KeyEntries}), valid until {@link #clear}. */
  SortedRecords sortRecords();

  /** Discards all records and returns their pages. */
  void clear();
}
