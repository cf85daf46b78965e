package dev.millrace.engine.input;

import static dev.millrace.engine.program.InputChunk.PADDING_BYTES;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.InputChunk;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into chunks of the lines that a byte range owns.
 *
 * <p>A line starts at offset 0 or after an LF, and belongs to the range that contains its first
 * byte. Ownership therefore depends on offsets alone, never on buffer sizes.
 */
final class LineChunker {
  private static final byte LINE_FEED = '\n';
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  /** How far past the range the first search for the last line's LF reads. */
  private static final int LOOKAHEAD_BYTES = 2048;

  /**
   * @param chunkBytes the usual length of a chunk
   * @param maxLineBytes the greatest length of a line, without its LF
   */
  record Limits(int chunkBytes, int maxLineBytes) {}

  private final InputStream stream;
  private final String path;
  private final long rangeStart;
  private final long rangeEnd;
  private final Limits limits;

  // buffer[position, limit) was read but not handed out, and buffer[0] is at bufferOffset.
  private byte[] buffer = new byte[0];
  private int position;
  private int limit;
  private long bufferOffset;
  private boolean bufferReusable;
  private boolean started;
  private boolean endOfStream;

  /**
   * @param stream positioned at {@link #getStreamOffset getStreamOffset(rangeStart)}
   */
  LineChunker(InputStream stream, String path, long rangeStart, long rangeEnd, Limits limits) {
    this.stream = stream;
    this.path = path;
    this.rangeStart = rangeStart;
    this.rangeEnd = rangeEnd;
    this.limits = limits;
    bufferOffset = getStreamOffset(rangeStart);
  }

  /** Reading starts one byte early, because that byte says whether a line starts the range. */
  static long getStreamOffset(long rangeStart) {
    return Math.max(0, rangeStart - 1);
  }

  /** Returns the next chunk, without a header, or null after the last owned line. */
  @Nullable InputChunk readChunk() throws IOException {
    if (!started) {
      started = true;
      if (rangeStart > 0) {
        skipPrecedingLine();
      } else {
        refillBuffer(TextFormatCheck.SAMPLE_BYTES);
        TextFormatCheck.checkPrefix(path, buffer, limit);
      }
    }
    if (getOffset(position) >= rangeEnd || !bufferWholeLine()) {
      return null;
    }
    int start = position;
    position = findChunkEnd();
    if (getOffset(start) == 0 && Arrays.equals(buffer, 0, 3, BYTE_ORDER_MARK, 0, 3)) {
      start += BYTE_ORDER_MARK.length;
    }
    return new InputChunk(buffer, start, position, path, getOffset(start), null);
  }

  /** Allows the latest chunk's array to be overwritten. */
  @SuppressWarnings("ReferenceEquality") // The identity of the array is what matters.
  void recycleChunk(InputChunk chunk) {
    bufferReusable = chunk.bytes() == buffer;
  }

  /** Stops at the end of the range, so a line that spans many ranges is not scanned by each. */
  private void skipPrecedingLine() throws IOException {
    while (getOffset(position) < rangeEnd && !endOfStream) {
      refillBuffer(1);
      int lineFeed = Bytes.findByte(buffer, position, limit, LINE_FEED);
      if (lineFeed < limit) {
        position = lineFeed + 1;
        return;
      }
      position = limit;
    }
  }

  /** Reads until the line at {@code position} is complete. Returns false when no line is left. */
  private boolean bufferWholeLine() throws IOException {
    int lineFeed = Bytes.findByte(buffer, position, limit, LINE_FEED);
    while (lineFeed == limit && !endOfStream && limit - position <= limits.maxLineBytes()) {
      int searchedBytes = limit - position;
      // Geometric growth keeps the copying of a long line linear in its length.
      refillBuffer(Math.min(searchedBytes / 2, limits.maxLineBytes() - searchedBytes) + 1);
      lineFeed = Bytes.findByte(buffer, searchedBytes, limit, LINE_FEED);
    }
    if (position == limit) {
      return false;
    }
    if (lineFeed == limit) {
      buffer[limit++] = LINE_FEED;
    }
    if (getOffset(position) == 0) {
      checkFirstLine(lineFeed);
    }
    if (lineFeed - position > limits.maxLineBytes()) {
      throw new InvalidInputException(
          path,
          "the line at offset %d is longer than the limit of %d bytes"
              .formatted(getOffset(position), limits.maxLineBytes()));
    }
    return true;
  }

  private void checkFirstLine(int lineFeed) throws InvalidInputException {
    boolean onlyLine = lineFeed > limits.maxLineBytes() || (endOfStream && lineFeed == limit - 1);
    TextFormatCheck.checkLineTerminator(path, buffer, lineFeed, onlyLine);
  }

  /** Returns the index after the last buffered line that is complete and owned. */
  private int findChunkEnd() {
    if (getOffset(limit) > rangeEnd) {
      int lastOwnedIndex = (int) (rangeEnd - 1 - bufferOffset);
      int lineFeed = Bytes.findByte(buffer, lastOwnedIndex, limit, LINE_FEED);
      if (lineFeed < limit) {
        return lineFeed + 1;
      }
    }
    return Bytes.findAfterLastByte(buffer, position, limit, LINE_FEED);
  }

  /** Uses a new buffer unless the old one was recycled, because user code may hold views of it. */
  private void refillBuffer(int minimumBytes) throws IOException {
    long remainingBytes = Math.clamp(rangeEnd - getOffset(limit), 0, limits.chunkBytes());
    int requestedBytes =
        Math.max(
            minimumBytes, (int) Math.min(limits.chunkBytes(), remainingBytes + LOOKAHEAD_BYTES));
    int keptBytes = limit - position;
    int capacity = keptBytes + requestedBytes + 1 + PADDING_BYTES;
    boolean reused =
        bufferReusable && buffer.length >= capacity && buffer.length <= 2L * limits.chunkBytes();
    byte[] next = reused ? buffer : new byte[capacity + LOOKAHEAD_BYTES];
    bufferReusable = false;
    System.arraycopy(buffer, position, next, 0, keptBytes);
    bufferOffset += position;
    buffer = next;
    position = 0;
    int readBytes = stream.readNBytes(buffer, keptBytes, requestedBytes);
    limit = keptBytes + readBytes;
    endOfStream = readBytes < requestedBytes;
  }

  private long getOffset(int index) {
    return bufferOffset + index;
  }
}
