package dev.millrace.format.record;

import dev.millrace.api.internal.Utf8;
import java.util.SplittableRandom;

/** The records that one attempt skips, up to its limit. Thread-safe. */
public final class BadRecords {
  private final long maxCount;
  private final BadRecordSink sink;
  private long count;
  private long digest;
  private String firstDescription = "";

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
   * @param isDeclared whether only {@link DeclaredExceptions} make it a bad record, so that a fault
   *     of the machine may be the cause
   */
  public synchronized boolean trySkipRecord(
      String path, long fileOffset, byte[] line, String reason, boolean isDeclared) {
    if (count >= maxCount) {
      return false;
    }
    sink.writeBadRecord(path, fileOffset, line, reason);
    if (count++ == 0) {
      firstDescription = formatLocation(path, fileOffset) + ": " + reason + formatRecord(line);
    }
    if (isDeclared) {
      requireSecondRun(((long) path.hashCode() << Integer.SIZE) + fileOffset);
    }
    return true;
  }

  /** Makes the attempt count only once another has skipped a row at the same {@code position}. */
  public synchronized void requireSecondRun(long position) {
    digest = new SplittableRandom(digest + position).nextLong() | 1;
  }

  /** The command line recognizes this text in a failure, and adds a replay command. */
  public static String formatLocation(String path, long fileOffset) {
    // An offset in a stage's hidden files would depend on the number of its reducers.
    return "Bad record in " + path + (path.startsWith("stage:") ? "" : " at offset " + fileOffset);
  }

  public static String formatRecord(byte[] line) {
    return "\n  record: " + Utf8.quoteExcerpt(line, 0, line.length);
  }

  /**
   * Returns a hash of the positions that were passed to {@link #requireSecondRun}, or 0 without
   * any.
   */
  public synchronized long getDigest() {
    return digest;
  }

  public synchronized long getCount() {
    return count;
  }

  /** Returns the location, reason and text of the first skipped record, or an empty string. */
  public synchronized String describeFirstRecord() {
    return firstDescription;
  }
}
