package dev.millrace.engine.program;

/** Receives encoded records in emission order. */
public interface RecordSink {
  /** Consumes {@code batch}, which the caller overwrites after this call. */
  void writeBatch(RecordBatch batch);
}
