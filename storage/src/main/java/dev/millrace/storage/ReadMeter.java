package dev.millrace.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts what was read from each host, unfinished requests included. Thread-safe. */
public final class ReadMeter {
  /**
   * What was read from one host.
   *
   * @param waitNanos the durations of the host's requests, summed
   */
  public record HostTotal(String host, long byteCount, long waitNanos) {}

  private static final class Counters {
    long byteCount;
    int openRequestCount;

    /** The sum of all end times minus the sum of all start times. */
    long endMinusStartNanos;
  }

  private final Map<String, Counters> countersByHost = new HashMap<>();
  private long blockedNanos;

  /** Adds time for which the consumer of a stream has waited for bytes. */
  public synchronized void addBlockedNanos(long nanos) {
    blockedNanos += nanos;
  }

  public synchronized long getBlockedNanos() {
    return blockedNanos;
  }

  public synchronized void startRequest(String host) {
    Counters counters = getCounters(host);
    counters.openRequestCount++;
    counters.endMinusStartNanos -= System.nanoTime();
  }

  public synchronized void addBytes(String host, int byteCount) {
    getCounters(host).byteCount += byteCount;
  }

  public synchronized void endRequest(String host) {
    Counters counters = getCounters(host);
    counters.openRequestCount--;
    counters.endMinusStartNanos += System.nanoTime();
  }

  public synchronized List<HostTotal> listTotals() {
    long nowNanos = System.nanoTime();
    return countersByHost.entrySet().stream()
        .map(
            entry -> {
              Counters counters = entry.getValue();
              return new HostTotal(
                  entry.getKey(),
                  counters.byteCount,
                  counters.endMinusStartNanos + counters.openRequestCount * nowNanos);
            })
        .toList();
  }

  private Counters getCounters(String host) {
    return countersByHost.computeIfAbsent(host, _ -> new Counters());
  }
}
