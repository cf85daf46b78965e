package dev.millrace.engine.segment;

/** Receives the bytes of segments, and reports errors as task failures. */
public interface ByteSink {
  void writeBytes(byte[] bytes, int offset, int length);
}
