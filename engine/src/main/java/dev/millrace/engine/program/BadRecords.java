package dev.millrace.engine.program;

/** The records that one attempt skips, up to its limit. Thread-safe. */
public final class BadRecords {
  private final long maxCount;
  private final BadRecordSink sink;
  private long count;

  BadRecords(long maxCount, BadRecordSink sink) {
    this.maxCount = maxCount;
    this.sink = sink;
  }

  public long getMaxCount() {
    return maxCount;
  }

  /** Counts and saves a bad record, or returns false if the limit has been reached. */
  public synchronized boolean trySkipRecord(
      String path, long fileOffset, byte[] line, String reason) {
    if (count >= maxCount) {
      return false;
    }
    sink.writeBadRecord(path, fileOffset, line, reason);
    count++;
    return true;
  }

  public synchronized long getCount() {
    return count;
  }
}
