package dev.millrace.runtime.program;

import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.RecordSink;
import java.util.function.BiFunction;

/**
 * Maps a stage's rows with the mapper of its consumer, and passes on those that it does not map.
 */
public interface RowFolder extends RecordSink {
  /** Creates a folder from a sink of unmapped rows, and a sink with the lanes of the aggregates. */
  record Factory(
      Aggregates aggregates, BiFunction<RecordSink, RecordSink, RowFolder> constructor) {}

  /** Flushes both sinks, and returns the number of rows that were mapped. */
  long finishRows();
}
