package dev.millrace.engine.program;

import org.jspecify.annotations.Nullable;

/** The lines that one split owns, in order. */
public interface InputSource {
  /** Returns the next chunk, or null at the end of the split. */
  @Nullable InputChunk readChunk();

  /** Declares that nothing refers to the latest chunk, so that its array may be overwritten. */
  default void recycle(InputChunk chunk) {}
}
