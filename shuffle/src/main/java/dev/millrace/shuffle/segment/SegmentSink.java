package dev.millrace.shuffle.segment;

import java.io.IOException;
import java.io.InputStream;

/** Receives the segments of a range of partitions, in any order and from any number of threads. */
public interface SegmentSink {
  /**
   * Reads, verifies and keeps consecutive segments of one output. They count only together: after
   * an exception nothing of them remains, and they may be delivered again. The call may block while
   * memory is spilled.
   *
   * @param mapIndexes the output's map, or the distinct maps of a merged output
   * @param lengths of the segments of {@code firstPartition} and those after it, which include
   *     every partition that the sink still needs
   * @param input should be buffered, because segments can be as short as 15 bytes
   * @return false if the segments were discarded, because one of their maps was accepted before
   * @throws CorruptSegmentException if verification fails; the position of {@code input} is then
   *     unspecified
   * @throws IOException if {@code input} fails or ends early. Never the receiver's own fault.
   * @throws dev.millrace.format.record.TaskFailure if the sink has failed or is closed
   */
  boolean acceptSegments(int[] mapIndexes, int firstPartition, long[] lengths, InputStream input)
      throws IOException;
}
