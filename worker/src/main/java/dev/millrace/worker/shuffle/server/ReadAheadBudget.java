package dev.millrace.worker.shuffle.server;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of all {@link SegmentWindow}s, and divides it among outputs. Thread-safe. */
final class ReadAheadBudget {
  private static final int MAX_WINDOW_BYTES = 64 << 10;

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger outputCount = new AtomicInteger();

  ReadAheadBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void addOutputs(int count) {
    outputCount.addAndGet(count);
  }

  /** Returns the size at which every output can keep two windows. */
  long getWindowBytes() {
    return Math.min(MAX_WINDOW_BYTES, capacityBytes / (2L * Math.max(1, outputCount.get())));
  }

  /** Changes the used memory by {@code bytes}, unless an increase would exceed the capacity. */
  boolean tryReserve(long bytes) {
    if (usedBytes.addAndGet(bytes) > capacityBytes && bytes > 0) {
      release(bytes);
      return false;
    }
    return true;
  }

  void release(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
