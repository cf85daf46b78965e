package dev.millrace.shuffle.server;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What one worker has merged and served for one job. Thread-safe. */
public final class ShuffleStatistics {
  /** In the order of the log message. */
  public enum Counter {
    MERGES,
    MERGED_BYTES,
    MERGE_MILLIS,
    UPLOADS,
    UPLOAD_MILLIS,
    REQUESTS,
    SERVED_BYTES,
    SINGLE_PARTS,
    MERGED_PARTS,
    STORAGE_PARTS,
    DISK_WAITS
  }

  private final Map<Counter, Long> totals = new ConcurrentHashMap<>();

  public long getTotal(Counter counter) {
    return totals.getOrDefault(counter, 0L);
  }

  void addAmount(Counter counter, long amount) {
    totals.merge(counter, amount, Long::sum);
  }

  boolean isNotable() {
    return Stream.of(Counter.MERGES, Counter.UPLOADS, Counter.STORAGE_PARTS, Counter.DISK_WAITS)
        .anyMatch(counter -> getTotal(counter) > 0);
  }

  @Override
  public String toString() {
    return ("%s merges wrote %s bytes in %s ms; %s files went to storage in %s ms;"
            + " %s requests got %s bytes in %s single parts and %s merged ones,"
            + " %s of them from storage; waited for the disk %s times")
        .formatted(Stream.of(Counter.values()).map(this::getTotal).toArray());
  }
}
