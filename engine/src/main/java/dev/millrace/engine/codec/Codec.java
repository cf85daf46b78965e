package dev.millrace.engine.codec;

import dev.millrace.engine.program.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Converts the objects of one {@link DataType}. {@link CodecGenerator} generates the subclasses.
 */
public abstract class Codec {
  /** Writes {@code object} into the batch's bytes at {@code position}; returns the end position. */
  public abstract int encode(@Nullable Object object, RecordBatch batch, int position);

  /** Reads an object that shares no memory with the decoder's input; null only for Void. */
  public abstract Object decode(Decoder decoder);

  /** Stores the columns of a sum job's value in {@code sums}, starting at {@code index}. */
  public void storeSums(@Nullable Object object, long[] sums, int index) {
    throw new UnsupportedOperationException("the type has a column that is not a long");
  }
}
