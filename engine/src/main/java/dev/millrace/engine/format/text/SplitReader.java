package dev.millrace.engine.format.text;

import dev.millrace.engine.input.RangeSequence;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.Storage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads the lines that a split owns. */
public final class SplitReader implements InputSource, AutoCloseable {
  private final RangeSequence<InputChunk> chunks;

  /** See {@link RangeSequence} for {@code lastCheckExecutor}. */
  public SplitReader(
      Storage storage,
      InputSplit split,
      Executor lastCheckExecutor,
      RangeSequence.Opener<InputChunk> opener) {
    chunks = new RangeSequence<>(storage, split, lastCheckExecutor, opener);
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
