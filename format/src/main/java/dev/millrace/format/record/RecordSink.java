package dev.millrace.format.record;

/** Receives encoded records in emission order. */
public interface RecordSink {
  /** Consumes {@code batch}, which the caller overwrites after this call. */
  void writeBatch(RecordBatch batch);

  /** Returns the lane count of the batches that this sink takes; 0 if values must be encoded. */
  default int getLaneCount() {
    return 0;
  }

  /** Returns whether this sink takes {@link WordBatch}es too, in any order with the others. */
  default boolean acceptsWords() {
    return false;
  }

  default void writeWords(WordBatch batch) {
    throw new UnsupportedOperationException("this sink takes only encoded keys");
  }
}
