package dev.millrace.engine.input;

import dev.millrace.api.internal.Bytes;
import dev.millrace.engine.program.InputChunk;

/** Iterates over the records of a chunk: its non-blank lines, without their LF or CRLF. */
public final class LineCursor {
  private final byte[] bytes;
  private final int chunkEnd;
  private int nextStart;
  private int start;
  private int end;

  public LineCursor(InputChunk chunk) {
    bytes = chunk.bytes();
    chunkEnd = chunk.end();
    nextStart = chunk.start();
  }

  /** Moves to the next record, and returns false when there is none. */
  public boolean advance() {
    while (nextStart < chunkEnd) {
      start = nextStart;
      int lineFeed = Bytes.findByte(bytes, start, chunkEnd, (byte) '\n');
      nextStart = lineFeed + 1;
      end = lineFeed > start && bytes[lineFeed - 1] == '\r' ? lineFeed - 1 : lineFeed;
      if (end > start) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the current record's first byte. */
  public int getStart() {
    return start;
  }

  /** Returns the index after the current record's last byte. */
  public int getEnd() {
    return end;
  }

  /** Returns the index after the current record's LF. */
  public int getNextStart() {
    return nextStart;
  }
}
