package dev.millrace.engine.streaming;

import dev.millrace.engine.input.LineCursor;
import dev.millrace.engine.pipe.ByteBlock;
import dev.millrace.engine.pipe.PipeProtocol;
import dev.millrace.engine.program.InputChunk;
import dev.millrace.engine.program.InputSource;
import dev.millrace.engine.program.TaskContext;
import org.jspecify.annotations.Nullable;

/** Supplies a split's records as LF-terminated lines, one file at a time. */
final class MapperInput implements PipeProtocol.Producer {
  private final TaskContext context;
  private final InputSource input;
  private @Nullable InputChunk chunk;
  private String currentPath = "";

  MapperInput(TaskContext context, InputSource input) {
    this.context = context;
    this.input = input;
    chunk = input.readChunk();
  }

  /** Moves to the next file and returns its first chunk, or null when no file remains. */
  @Nullable InputChunk startFile() {
    if (chunk != null) {
      currentPath = chunk.path();
    }
    return chunk;
  }

  @Override
  public void fillBlock(ByteBlock block) {
    while (!block.isFull() && chunk != null && chunk.path().equals(currentPath)) {
      int recordCount = 0;
      for (var lines = new LineCursor(chunk); lines.advance(); recordCount++) {
        block.appendBytes(chunk.bytes(), lines.getStart(), lines.getEnd());
        block.appendByte('\n');
      }
      context.addInputRecords(recordCount);
      input.recycle(chunk);
      chunk = input.readChunk();
    }
  }
}
