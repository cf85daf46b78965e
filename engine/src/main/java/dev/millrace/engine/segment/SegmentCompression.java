package dev.millrace.engine.segment;

/** How a writer compresses blocks. Each block records its own choice, by ordinal. */
public enum SegmentCompression {
  NONE,
  LZ4,
  ZSTD
}
