package dev.millrace.engine.segment;

import java.io.IOException;
import java.io.InputStream;

/** Receives one partition's segments, in any order and from any number of threads. */
public interface SegmentSink {
  /**
   * Reads exactly {@code length} bytes, verifies them and keeps them. A segment counts only when
   * whole: after an exception nothing of it remains, and it may be delivered again. The call may
   * block while memory is spilled.
   *
   * @param mapIndexes the segment's map, or the distinct maps of a merged segment
   * @param input should be buffered, because segments can be as short as 15 bytes
   * @return false if the segment was discarded, because one of its maps was accepted before
   * @throws CorruptSegmentException if verification fails; the position of {@code input} is then
   *     unspecified
   * @throws IOException if {@code input} fails or ends early. Never the receiver's own fault.
   * @throws dev.millrace.engine.program.TaskFailure if the attempt has failed or ended
   */
  boolean acceptSegment(int[] mapIndexes, long length, InputStream input) throws IOException;
}
