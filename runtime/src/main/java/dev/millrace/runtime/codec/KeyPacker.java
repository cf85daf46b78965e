package dev.millrace.runtime.codec;

import dev.millrace.format.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Turns the keys of one type into words. {@link KeyPackerGenerator} generates the subclasses. */
public abstract class KeyPacker {
  abstract KeyLayout getLayout();

  /**
   * Adds a record to {@code target}, which must have room. Returns false if the key has no words,
   * and leaves its errors to its codec, or if the value has no lanes.
   */
  public abstract boolean tryPackRecord(
      @Nullable Object key, @Nullable Object value, PackedRecords target);

  /** Writes the key of a record of {@code source} as its codec would; returns the end position. */
  abstract int encodeKey(PackedRecords source, int index, RecordBatch target, int position);
}
