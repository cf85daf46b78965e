package dev.millrace.worker.shuffle.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;

/** Writes one response in the format of {@code shuffle.proto}, coalescing small segments. */
final class ResponseWriter {
  static final int BUFFER_BYTES = 32 << 10;

  private final SocketChannel channel;
  private final byte[] buffer;
  private final Runnable progressListener;
  private int position;

  ResponseWriter(SocketChannel channel, byte[] buffer, Runnable progressListener) {
    this.channel = channel;
    this.buffer = buffer;
    this.progressListener = progressListener;
  }

  /** Starts the response. {@code refusal} is ASCII, and empty if segments follow. */
  void writeHeader(String refusal) throws IOException {
    buffer[position++] = (byte) (refusal.length() >>> 8);
    buffer[position++] = (byte) refusal.length();
    writeBytes(refusal.getBytes(US_ASCII), 0, refusal.length());
  }

  void writeMissingSegment() throws IOException {
    writeLength(0);
  }

  void writeSegment(byte[] data, int offset, int length) throws IOException {
    writeLength(length);
    writeBytes(data, offset, length);
  }

  /** Adds a range of {@code file} that already has the format of a response. */
  void copyBytes(FileChannel file, long offset, int length) throws IOException {
    while (length > 0) {
      if (position == buffer.length) {
        flush();
      }
      int count = Math.min(length, buffer.length - position);
      SegmentWindow.readFully(file, offset, buffer, position, count);
      position += count;
      offset += count;
      length -= count;
    }
  }

  /** Sends a segment from the page cache without copying it. */
  void transferSegment(FileChannel file, long offset, long length) throws IOException {
    writeLength(length);
    flush();
    for (long end = offset + length; offset < end; ) {
      long sentBytes = file.transferTo(offset, end - offset, channel);
      if (sentBytes == 0) {
        // On a virtual thread transferTo does not wait for a full socket, but a write does.
        sentBytes =
            file.read(ByteBuffer.wrap(buffer, 0, (int) Math.min(4096, end - offset)), offset);
        if (sentBytes < 0) {
          throw new EOFException("the map output was truncated at offset " + offset);
        }
        position = (int) sentBytes;
        flush();
      }
      offset += sentBytes;
      progressListener.run();
    }
  }

  void flush() throws IOException {
    ByteBuffer pending = ByteBuffer.wrap(buffer, 0, position);
    while (pending.hasRemaining()) {
      channel.write(pending);
      progressListener.run();
    }
    position = 0;
  }

  private void writeLength(long length) throws IOException {
    if (buffer.length - position < Long.BYTES) {
      flush();
    }
    encodeLength(length, buffer, position);
    position += Long.BYTES;
  }

  static void encodeLength(long length, byte[] target, int offset) {
    for (int i = 0; i < Long.BYTES; i++) {
      target[offset + i] = (byte) (length >>> (56 - 8 * i));
    }
  }

  private void writeBytes(byte[] data, int offset, int length) throws IOException {
    while (length > 0) {
      if (position == buffer.length) {
        flush();
      }
      int count = Math.min(length, buffer.length - position);
      System.arraycopy(data, offset, buffer, position, count);
      position += count;
      offset += count;
      length -= count;
    }
  }
}
