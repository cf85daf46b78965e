package dev.millrace.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts what was read from and written to each host, unfinished requests included. Thread-safe.
 */
public final class TransferMeter {
  /** What was transferred from or to one host, and the summed durations of those requests. */
  public record HostTotal(String host, long byteCount, long waitNanos) {}

  /** Sums the durations of intervals, those that are still open included. */
  public static final class Stopwatch {
    private int openCount;

    /** The sum of all end times minus the sum of all start times. */
    private long endMinusStartNanos;

    public synchronized void startInterval() {
      openCount++;
      endMinusStartNanos -= System.nanoTime();
    }

    public synchronized void endInterval() {
      openCount--;
      endMinusStartNanos += System.nanoTime();
    }

    public synchronized long getTotalNanos() {
      return endMinusStartNanos + openCount * System.nanoTime();
    }
  }

  /** The requests of one direction. */
  public static final class Requests {
    private final Map<String, Stopwatch> stopwatchesByHost = new HashMap<>();
    private final Map<String, Long> byteCountsByHost = new HashMap<>();

    public synchronized void startRequest(String host) {
      getStopwatch(host).startInterval();
    }

    public synchronized void addBytes(String host, int byteCount) {
      byteCountsByHost.merge(host, (long) byteCount, Long::sum);
    }

    public synchronized void endRequest(String host) {
      getStopwatch(host).endInterval();
    }

    public synchronized List<HostTotal> listTotals() {
      return stopwatchesByHost.entrySet().stream()
          .map(
              entry ->
                  new HostTotal(
                      entry.getKey(),
                      byteCountsByHost.getOrDefault(entry.getKey(), 0L),
                      entry.getValue().getTotalNanos()))
          .toList();
    }

    private Stopwatch getStopwatch(String host) {
      return stopwatchesByHost.computeIfAbsent(host, _ -> new Stopwatch());
    }
  }

  public final Requests reads = new Requests();

  /** A write counts for every host of its pipeline, because any of them may delay it. */
  public final Requests writes = new Requests();

  /** The time for which callers have waited in a stream. */
  public final Stopwatch blockedTime = new Stopwatch();
}
