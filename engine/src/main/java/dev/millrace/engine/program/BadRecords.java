package dev.millrace.engine.program;

import java.util.SplittableRandom;

/** The records that one attempt skips, up to its limit. Thread-safe. */
public final class BadRecords {
  private final long maxCount;
  private final BadRecordSink sink;
  private long count;
  private long digest;

  BadRecords(long maxCount, BadRecordSink sink) {
    this.maxCount = maxCount;
    this.sink = sink;
  }

  public long getMaxCount() {
    return maxCount;
  }

  /**
   * Counts and saves a bad record, or returns false if the limit has been reached.
   *
   * @param isRejectedByEngine whether the engine's own code threw, which no fault of the machine
   *     makes it do
   */
  public synchronized boolean trySkipRecord(
      String path, long fileOffset, byte[] line, String reason, boolean isRejectedByEngine) {
    if (count >= maxCount) {
      return false;
    }
    sink.writeBadRecord(path, fileOffset, line, reason);
    count++;
    if (!isRejectedByEngine) {
      long position = ((long) path.hashCode() << Integer.SIZE) + fileOffset;
      digest = new SplittableRandom(digest + position).nextLong() | 1;
    }
    return true;
  }

  /** Returns a hash of the positions of the records that user code rejected, or 0 without any. */
  public synchronized long getDigest() {
    return digest;
  }

  public synchronized long getCount() {
    return count;
  }
}
