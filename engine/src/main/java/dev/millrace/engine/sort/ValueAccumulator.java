package dev.millrace.engine.sort;

import dev.millrace.engine.program.RecordBatch;

/** Keeps the values of key entries, using a payload of fixed length in each entry. */
sealed interface ValueAccumulator permits SumAccumulator, ListAccumulator {
  int getPayloadBytes();

  /** Makes room for a record's value, or returns false if memory is exhausted. */
  boolean reserveValue(RecordBatch batch, int recordIndex);

  /** Makes the reserved value the first of the new entry whose payload is at {@code offset}. */
  void startEntry(int entryIndex, byte[] page, int offset, RecordBatch batch, int recordIndex);

  /** Adds the reserved value to an entry, or returns false if it needs a new entry. */
  boolean tryAddValue(byte[] page, int offset, RecordBatch batch, int recordIndex);

  /** Returns the records of {@code entries} in the order that {@link KeySorter} computed. */
  BufferedRecords openRecords(KeyEntries entries, int[] order);

  void clear();
}
