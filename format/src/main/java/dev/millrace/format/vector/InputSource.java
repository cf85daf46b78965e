package dev.millrace.format.vector;

import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.ResultBlock;
import org.jspecify.annotations.Nullable;

/** The records that one split owns, in order. A program reads only one kind. */
public interface InputSource {
  /** Returns the next chunk, or null at the end of the split. */
  @Nullable InputChunk readChunk();

  /** Returns what has been skipped and found so far. */
  default InputTally getTally() {
    return new InputTally();
  }

  /** Returns how many stored bytes of the file {@code uri} the split covers, or 0 if unknown. */
  default long getRangeLength(String uri) {
    return 0;
  }

  /** Declares that nothing refers to the latest chunk, so that its array may be overwritten. */
  default void recycle(InputChunk chunk) {}

  /**
   * Returns the next rows, or null at the end of the split.
   *
   * @param projection the same in every call
   */
  default @Nullable RowBatch readBatch(Projection projection) {
    throw new UnsupportedOperationException("this source has only lines");
  }

  /** Returns the next records of an earlier stage's result, or null at the end of the split. */
  default @Nullable ResultBlock readResults() {
    throw new UnsupportedOperationException("this source is not the result of a stage");
  }
}
