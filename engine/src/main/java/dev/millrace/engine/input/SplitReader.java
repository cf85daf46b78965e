package dev.millrace.engine.input;

import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.Storage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads the lines that a split owns. */
public final class SplitReader implements InputSource, AutoCloseable {
  /** The greatest length of an input line. */
  public static final int MAX_LINE_BYTES = 80 << 20;

  /** Small enough that a chunk is still in the L2 cache when the program scans it. */
  private static final int CHUNK_BYTES = 128 << 10;

  private final RangeSequence<InputChunk> chunks;

  public SplitReader(Storage storage, InputSplit split, boolean hasHeader) {
    this(storage, split, hasHeader, Runnable::run);
  }

  /**
   * Creates a reader that passes the last check of a remote file to {@code lastCheckExecutor}. The
   * caller must see that check succeed before it reports a result.
   */
  public SplitReader(
      Storage storage, InputSplit split, boolean hasHeader, Executor lastCheckExecutor) {
    this(
        storage,
        split,
        hasHeader,
        lastCheckExecutor,
        new LineChunker.Limits(CHUNK_BYTES, MAX_LINE_BYTES));
  }

  SplitReader(
      Storage storage,
      InputSplit split,
      boolean hasHeader,
      Executor lastCheckExecutor,
      LineChunker.Limits limits) {
    chunks =
        new RangeSequence<>(
            storage,
            split,
            lastCheckExecutor,
            range -> RangeReader.open(storage, range, hasHeader, limits));
  }

  @Override
  public @Nullable InputChunk readChunk() {
    return chunks.readNext();
  }

  @Override
  public void recycle(InputChunk chunk) {
    if (chunks.getCurrentSource() instanceof RangeReader reader) {
      reader.recycleChunk(chunk);
    }
  }

  /** See {@link RangeSequence#getProcessedBytes}. */
  public long getProcessedBytes() {
    return chunks.getProcessedBytes();
  }

  @Override
  public void close() {
    chunks.close();
  }
}
