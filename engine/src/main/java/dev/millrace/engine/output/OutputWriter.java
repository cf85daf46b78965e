package dev.millrace.engine.output;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one part file to a stream that the caller owns, syncs and closes.
 *
 * <p>The compressor always receives full buffers, so the stored bytes depend only on the content
 * and not on how it was divided into calls. After a write error {@link #finish} fails, whatever
 * user code did with the exception.
 */
public final class OutputWriter implements Closeable {
  private static final int BUFFER_BYTES = 128 * 1024;

  private final ChecksummedStream stored;
  private final OutputStream compressor;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private long recordCount;
  private boolean closed;
  private @Nullable IOException failure;

  public OutputWriter(OutputStream destination, OutputCompression compression) throws IOException {
    stored = new ChecksummedStream(destination);
    compressor = compression.openCompressor(stored);
  }

  /** Appends {@code bytes[offset, offset + length)} to the current row. */
  public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
    while (length > BUFFER_BYTES - position) {
      int count = BUFFER_BYTES - position;
      System.arraycopy(bytes, offset, buffer, position, count);
      position = BUFFER_BYTES;
      flushBuffer();
      offset += count;
      length -= count;
    }
    System.arraycopy(bytes, offset, buffer, position, length);
    position += length;
  }

  /** Appends one byte to the current row. */
  public void writeByte(int value) throws IOException {
    if (position == BUFFER_BYTES) {
      flushBuffer();
    }
    buffer[position++] = (byte) value;
  }

  /** Terminates the current row with LF and counts it. */
  public void endRecord() throws IOException {
    writeByte('\n');
    recordCount++;
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Writes all remaining bytes to the destination, which stays open. */
  public OutputSummary finish() throws IOException {
    flushBuffer();
    closed = true;
    compressor.close();
    return new OutputSummary(stored.lengthBytes, (int) stored.checksum.getValue(), recordCount);
  }

  /** Releases the compressor's native memory without writing to the destination. */
  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      stored.destination = OutputStream.nullOutputStream();
      compressor.close();
    }
  }

  private void flushBuffer() throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      compressor.write(buffer, 0, position);
      position = 0;
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  private static final class ChecksummedStream extends OutputStream {
    private final CRC32C checksum = new CRC32C();
    private OutputStream destination;
    private long lengthBytes;

    ChecksummedStream(OutputStream destination) {
      this.destination = destination;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      destination.write(bytes, offset, length);
      checksum.update(bytes, offset, length);
      lengthBytes += length;
    }
  }
}
