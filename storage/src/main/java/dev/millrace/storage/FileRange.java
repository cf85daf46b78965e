package dev.millrace.storage;

/** The {@code length} bytes of a file that start at {@code offset}. */
public record FileRange(long offset, long length) {
  public FileRange {
    if (offset < 0 || length < 0) {
      throw new IllegalArgumentException("offset " + offset + ", length " + length);
    }
  }

  /** Returns the offset after the last byte. */
  public long getEnd() {
    return offset + length;
  }
}
