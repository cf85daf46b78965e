package dev.millrace.shuffle.segment;

import java.io.IOException;

/** A segment, or the index that locates it, is not what its writer stored. */
public final class CorruptSegmentException extends IOException {

  public CorruptSegmentException(String message) {
    super(message);
  }
}
