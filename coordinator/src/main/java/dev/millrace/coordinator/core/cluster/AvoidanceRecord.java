package dev.millrace.coordinator.core.cluster;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The workers that the cluster, a job, a stage or a task avoids, and why. Workers are identified by
 * their IDs, so an entry outlasts a registration.
 */
public final class AvoidanceRecord {
  /**
   * The occurrences of one fault on one worker.
   *
   * @param periodMillis for how long after {@code lastMillis} the worker is not used
   */
  public record Entry(
      String workerId,
      String hostName,
      int count,
      long firstMillis,
      long lastMillis,
      long periodMillis) {
    public boolean isActive(long nowMillis) {
      return nowMillis < lastMillis + periodMillis;
    }
  }

  private final Map<Fault, Map<String, Entry>> entries = new EnumMap<>(Fault.class);

  public void addFault(Fault fault, Worker worker, long nowMillis) {
    addFault(fault, worker.getId(), worker.getHost().getName(), nowMillis);
  }

  /** Starts a period of avoidance, which is twice as long as an earlier one that has ended. */
  public void addFault(Fault fault, String workerId, String hostName, long nowMillis) {
    Map<String, Entry> byWorkerId = entries.computeIfAbsent(fault, _ -> new LinkedHashMap<>());
    Entry old = byWorkerId.getOrDefault(workerId, new Entry(workerId, "", 0, nowMillis, 0, 0));
    long periodMillis =
        old.isActive(nowMillis)
            ? old.periodMillis
            : Math.clamp(2 * old.periodMillis, fault.minPeriodMillis, fault.maxPeriodMillis);
    byWorkerId.put(
        workerId,
        new Entry(workerId, hostName, old.count + 1, old.firstMillis, nowMillis, periodMillis));
  }

  /** Lets the worker be used at once, but keeps the length from which the next period doubles. */
  public void endPeriod(Fault fault, String workerId) {
    entries
        .getOrDefault(fault, new HashMap<>())
        .computeIfPresent(
            workerId,
            (_, old) ->
                new Entry(
                    workerId,
                    old.hostName,
                    old.count,
                    old.firstMillis,
                    -old.periodMillis,
                    old.periodMillis));
  }

  public void removeFault(Fault fault, String workerId) {
    entries.computeIfPresent(
        fault,
        (_, byWorkerId) -> {
          byWorkerId.remove(workerId);
          return byWorkerId.isEmpty() ? null : byWorkerId;
        });
  }

  public void removeFaults(Fault fault) {
    entries.remove(fault);
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public List<Entry> listEntries(Fault fault) {
    return List.copyOf(entries.getOrDefault(fault, Map.of()).values());
  }

  public @Nullable Entry findEntry(Fault fault, String workerId) {
    return entries.getOrDefault(fault, Map.of()).get(workerId);
  }

  public int countFaults(Fault fault, String workerId) {
    Entry entry = findEntry(fault, workerId);
    return entry == null ? 0 : entry.count;
  }

  public boolean hasFault(Fault fault, Worker worker) {
    return findEntry(fault, worker.getId()) != null;
  }

  public boolean hasFaultOnHost(Fault fault, Host host) {
    return entries.getOrDefault(fault, Map.of()).values().stream()
        .anyMatch(entry -> entry.hostName.equals(host.getName()));
  }

  /** Returns whether the worker's latest period of avoidance for {@code fault} still lasts. */
  public boolean isActive(Fault fault, Worker worker, long nowMillis) {
    Entry entry = findEntry(fault, worker.getId());
    return entry != null && entry.isActive(nowMillis);
  }
}
