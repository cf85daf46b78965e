package dev.millrace.format.parquet;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps the large arrays of a thread's closed readers, because allocating one may start a
 * collection.
 */
final class BufferPool {
  private static final int MIN_BYTES = 1 << 20;
  private static final int MAX_BYTES = 16 << 20;
  private static final int MAX_BUFFER_COUNT = 6;
  private static final ThreadLocal<Deque<SoftReference<byte[]>>> BUFFERS =
      ThreadLocal.withInitial(ArrayDeque::new);

  private BufferPool() {}

  /** Returns an array of at least {@code length} bytes, with unspecified content. */
  static byte[] takeBuffer(int length) {
    if (length < MIN_BYTES) {
      return new byte[length];
    }
    for (var references = BUFFERS.get().iterator(); references.hasNext(); ) {
      byte[] buffer = references.next().get();
      if (buffer != null && buffer.length >= length && buffer.length / 2 < length) {
        references.remove();
        return buffer;
      }
    }
    return new byte[length + Math.min(length / 16, MIN_BYTES)];
  }

  /** Takes an array that nothing will read or write again. */
  static void releaseBuffer(byte[] buffer) {
    if (buffer.length >= MIN_BYTES && buffer.length <= MAX_BYTES) {
      Deque<SoftReference<byte[]>> buffers = BUFFERS.get();
      buffers.addFirst(new SoftReference<>(buffer));
      if (buffers.size() > MAX_BUFFER_COUNT) {
        buffers.removeLast();
      }
    }
  }
}
