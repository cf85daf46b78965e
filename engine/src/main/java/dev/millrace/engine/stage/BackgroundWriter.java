package dev.millrace.engine.stage;

import dev.millrace.engine.program.ByteSink;
import java.nio.ByteBuffer;

/** Passes bytes to a sink on another thread. A failure of the sink surfaces in a later call. */
public final class BackgroundWriter implements ByteSink, AutoCloseable {
  private static final int BLOCKS_PER_BUFFER = 4;
  private static final int MAX_PENDING_BUFFERS = 6;

  private final BackgroundStage<ByteBuffer> stage;
  private ByteBuffer buffer;

  /** Creates a writer that passes blocks of exactly {@code blockBytes}, except for the last. */
  public BackgroundWriter(ByteSink sink, int blockBytes) {
    buffer = ByteBuffer.allocate(BLOCKS_PER_BUFFER * blockBytes);
    stage =
        new BackgroundStage<>(
            "output-writer",
            filled -> {
              for (int offset = 0; offset < filled.position(); offset += blockBytes) {
                int length = Math.min(blockBytes, filled.position() - offset);
                sink.writeBytes(filled.array(), filled.arrayOffset() + offset, length);
              }
            });
  }

  @Override
  public void writeBytes(byte[] bytes, int offset, int length) {
    for (int end = offset + length; offset < end; ) {
      if (!buffer.hasRemaining()) {
        ByteBuffer filled = buffer;
        buffer =
            stage.getPendingCount() < MAX_PENDING_BUFFERS
                ? ByteBuffer.allocate(filled.capacity())
                : stage.takeBuffer().clear();
        stage.submitBuffer(filled);
      }
      int count = Math.min(end - offset, buffer.remaining());
      buffer.put(bytes, offset, count);
      offset += count;
    }
  }

  /** Waits until the sink has received all bytes. */
  public void finish() {
    stage.submitBuffer(buffer);
    while (stage.getPendingCount() > 0) {
      stage.takeBuffer();
    }
  }

  @Override
  public void close() {
    stage.close();
  }
}
