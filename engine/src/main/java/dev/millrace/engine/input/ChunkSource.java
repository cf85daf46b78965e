package dev.millrace.engine.input;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The input of one map task, in file order. */
public interface ChunkSource {
  /** Returns the next chunk, or null after the last one. */
  @Nullable InputChunk readChunk() throws IOException;
}
