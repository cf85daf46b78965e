package dev.millrace.engine.merge;

import dev.millrace.engine.segment.RecordCursor;
import dev.millrace.engine.segment.RecordWriter;
import java.util.function.Consumer;

/** Replaces a reducer's verified segments by fewer runs. {@link SegmentStore} serializes calls. */
public interface SegmentCombiner {
  /** Stores runs for the final merge. */
  interface RunSink {
    /** Stores what {@code producer} writes. No other run may use the same source indexes. */
    void writeRun(Consumer<RecordWriter> producer);
  }

  /** Returns false once later segments should be merged instead. */
  boolean isAccepting();

  /** Consumes a whole segment. */
  void addSegment(RecordCursor segment, RunSink output);

  /** Writes all records that are still buffered. */
  void finish(RunSink output);
}
