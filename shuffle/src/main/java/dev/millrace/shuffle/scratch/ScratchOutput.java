package dev.millrace.shuffle.scratch;

import dev.millrace.format.record.TaskFailure;
import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Writes a new file within an attempt's scratch limit, and reports errors as task failures. The
 * file is never synced: its content is checksummed and can be recomputed.
 */
public final class ScratchOutput implements AutoCloseable {
  private final ScratchSpace scratch;
  private final Path path;
  private final FileChannel channel;
  private final WriteBufferPool bufferPool;
  private final ByteBuffer buffer;
  private @Nullable StorageOutput overflow;
  private long flushedBytes;
  private boolean closed;

  private ScratchOutput(ScratchSpace scratch, Path path, WriteBufferPool bufferPool) {
    this.scratch = scratch;
    this.path = path;
    this.bufferPool = bufferPool;
    try {
      channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
    buffer = bufferPool.acquireBuffer();
  }

  /** Creates a file that is written through one of the buffers of the slot with {@code memory}. */
  public static ScratchOutput createFile(ScratchSpace scratch, Path path, TaskMemory memory) {
    return new ScratchOutput(
        scratch, path, memory.getWorkspace(WriteBufferPool.class, WriteBufferPool::new));
  }

  /** Returns the number of bytes written. */
  public long getLength() {
    return flushedBytes + buffer.position();
  }

  public void write(byte[] bytes, int offset, int length) {
    while (length > buffer.remaining()) {
      int count = buffer.remaining();
      buffer.put(bytes, offset, count);
      flushBuffer();
      offset += count;
      length -= count;
    }
    buffer.put(bytes, offset, length);
  }

  /** Counts as a write of no bytes, which fails if the attempt is cancelled. */
  public void reportProgress() {
    scratch.reserveBytes(0);
  }

  /** Replaces bytes that were written at {@code position} earlier, unless it is a spill. */
  public void overwriteBytes(long position, byte[] bytes, int length) {
    int flushedCount = Math.clamp(flushedBytes - position, 0, length);
    if (flushedCount > 0) {
      writeFully(ByteBuffer.wrap(bytes, 0, flushedCount), position);
    }
    if (flushedCount < length) {
      int bufferOffset = (int) (position + flushedCount - flushedBytes);
      buffer.put(bufferOffset, bytes, flushedCount, length - flushedCount);
    }
  }

  /** Writes all buffered bytes and closes the file; returns its length. */
  public long finish() {
    flushBuffer();
    try {
      channel.close();
      if (overflow != null) {
        overflow.finish();
      }
    } catch (StorageException e) {
      throw scratch.describeOverflowFailure(e);
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
    closed = true;
    bufferPool.releaseBuffer(buffer);
    return flushedBytes;
  }

  /** Deletes the file unless it was finished. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    bufferPool.releaseBuffer(buffer);
    try (StorageOutput _ = overflow) {
      channel.close();
    } catch (IOException _) {
      // The file is being discarded because of an earlier error.
    }
    scratch.deleteFile(path, flushedBytes);
  }

  private void flushBuffer() {
    int byteCount = buffer.position();
    scratch.reserveBytes(byteCount);
    try {
      overflow = overflow != null ? overflow : scratch.openOverflowIfFull(path, byteCount);
      if (overflow == null) {
        writeFully(buffer.flip(), flushedBytes);
      } else {
        byte[] bytes = new byte[byteCount];
        buffer.get(0, bytes);
        overflow.write(bytes);
      }
    } catch (StorageException e) {
      throw scratch.describeOverflowFailure(e);
    }
    flushedBytes += byteCount;
    buffer.clear();
  }

  private void writeFully(ByteBuffer source, long position) {
    try {
      while (source.hasRemaining()) {
        position += channel.write(source, position);
      }
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
  }
}
