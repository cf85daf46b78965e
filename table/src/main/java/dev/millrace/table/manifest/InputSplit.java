package dev.millrace.table.manifest;

import dev.millrace.storage.InputFile;
import java.util.List;

/** The input of one map task: at least one byte range, in reading order. */
public record InputSplit(List<Range> ranges) {
  /**
   * A byte range of a file, which owns the records that start in it. A compressed file is always
   * one range, and an empty file is one range of length 0.
   */
  public record Range(InputFile file, long offset, long length) {}

  public InputSplit {
    ranges = List.copyOf(ranges);
  }

  /** Returns the sum of the ranges' lengths. */
  public long getLength() {
    return ranges.stream().mapToLong(Range::length).sum();
  }
}
