package dev.millrace.shuffle.server;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** What one worker has merged and served for one job. Thread-safe. */
public final class ShuffleStatistics {
  private final LongAdder mergeCount = new LongAdder();
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder mergedBytes = new LongAdder();
  private final LongAdder mergeNanos = new LongAdder();
  private final LongAdder singleSegmentCount = new LongAdder();
  private final LongAdder mergedSegmentCount = new LongAdder();
  private final LongAdder replacedSegmentCount = new LongAdder();
  private final LongAdder storagePartCount = new LongAdder();
  private final LongAdder uploadCount = new LongAdder();
  private final LongAdder uploadNanos = new LongAdder();
  private final LongAdder servedBytes = new LongAdder();
  private final LongAdder chunkLoadCount = new LongAdder();

  boolean isNotable() {
    return mergeCount.sum() + chunkLoadCount.sum() + storagePartCount.sum() + uploadCount.sum() > 0;
  }

  void recordUpload(long elapsedNanos) {
    uploadCount.increment();
    uploadNanos.add(elapsedNanos);
  }

  void recordStoragePart() {
    storagePartCount.increment();
  }

  public long getSingleSegmentCount() {
    return singleSegmentCount.sum();
  }

  public long getMergedSegmentCount() {
    return mergedSegmentCount.sum();
  }

  void recordMerge(long lengthBytes, long elapsedNanos) {
    mergeCount.increment();
    mergedBytes.add(lengthBytes);
    mergeNanos.add(elapsedNanos);
  }

  public long getRequestCount() {
    return requestCount.sum();
  }

  void recordRequest() {
    requestCount.increment();
  }

  void recordChunkLoad() {
    chunkLoadCount.increment();
  }

  void recordPart(int mapCount, long lengthBytes) {
    servedBytes.add(lengthBytes);
    if (mapCount == 1) {
      singleSegmentCount.increment();
    } else {
      mergedSegmentCount.increment();
      replacedSegmentCount.add(mapCount);
    }
  }

  @Override
  public String toString() {
    return ("%s merges wrote %s bytes in %d ms; %s files went to storage in %d ms;"
            + " %s requests got %s bytes in %s single parts"
            + " and %s merged ones that replace %s, %s of them from storage; waited for the disk %s times")
        .formatted(
            mergeCount,
            mergedBytes,
            TimeUnit.NANOSECONDS.toMillis(mergeNanos.sum()),
            uploadCount,
            TimeUnit.NANOSECONDS.toMillis(uploadNanos.sum()),
            requestCount,
            servedBytes,
            singleSegmentCount,
            mergedSegmentCount,
            replacedSegmentCount,
            storagePartCount,
            chunkLoadCount);
  }
}
