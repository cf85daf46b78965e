package dev.millrace.engine.input;

import java.io.IOException;

/** Decides what happens to a record for which the map function threw an exception. */
public interface BadRecordHandler {
  /**
   * Reports the record in {@code chunk.bytes()[start, end)}. When this returns, the caller discards
   * what the record emitted and continues with the next record.
   *
   * @param reason the exception and the user's stack frames, one per line
   * @throws BadRecordException when the task may skip no more records
   */
  void handleBadRecord(InputChunk chunk, int start, int end, String reason) throws IOException;
}
