package dev.millrace.runtime.streaming;

import dev.millrace.format.record.InputChunk;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.text.LineCursor;
import dev.millrace.format.vector.InputSource;
import dev.millrace.runtime.pipe.ByteBlock;
import dev.millrace.runtime.pipe.PipeProtocol;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Supplies a split's records as LF-terminated lines, one file at a time unless the files are
 * concatenated.
 */
final class MapperInput implements PipeProtocol.Producer {
  private final TaskContext context;
  private final InputSource input;
  private final boolean addsOffsets;
  private final boolean concatenatesFiles;
  private @Nullable InputChunk chunk;
  private String currentPath = "";

  MapperInput(
      TaskContext context, InputSource input, boolean addsOffsets, boolean concatenatesFiles) {
    this.addsOffsets = addsOffsets;
    this.concatenatesFiles = concatenatesFiles;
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
    while (!block.isFull()
        && chunk != null
        && (concatenatesFiles || chunk.path().equals(currentPath))) {
      int recordCount = 0;
      for (var lines = new LineCursor(chunk, true); lines.advance(); recordCount++) {
        if (addsOffsets) {
          byte[] key =
              (chunk.getOffset(lines.getStart()) + "\t").getBytes(StandardCharsets.US_ASCII);
          block.appendBytes(key, 0, key.length);
        }
        block.appendBytes(chunk.bytes(), lines.getStart(), lines.getEnd());
        block.appendByte('\n');
      }
      context.addInputRecords(recordCount);
      input.recycle(chunk);
      chunk = input.readChunk();
    }
  }
}
