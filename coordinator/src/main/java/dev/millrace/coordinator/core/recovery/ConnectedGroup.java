package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Worker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The pairs of workers between which a job's fetches fail, and a greedy choice of the group with
 * the most slots that contains no such pair. A failure in one direction separates a pair.
 */
final class ConnectedGroup {
  /** What keeping one worker would cost, in terms of the workers that are still in the group. */
  private static final class Conflicts {
    private final Worker worker;
    private int unfitness;
    private int tieBreaker;
    private long sourceSlotCount;
    private int reporterCount;

    private Conflicts(Worker worker) {
      this.worker = worker;
    }
  }

  private final Map<Worker, Set<Worker>> sourcesByReporter = new LinkedHashMap<>();
  private final Map<Worker, Set<Worker>> reportersBySource = new LinkedHashMap<>();

  void addFailure(Worker reporter, Worker source) {
    sourcesByReporter.computeIfAbsent(reporter, _ -> new LinkedHashSet<>()).add(source);
    reportersBySource.computeIfAbsent(source, _ -> new LinkedHashSet<>()).add(reporter);
  }

  /** Forgets the failures from and to the workers that {@code selector} accepts. */
  void removeFailures(Predicate<Worker> selector) {
    for (Map<Worker, Set<Worker>> index : List.of(sourcesByReporter, reportersBySource)) {
      index.keySet().removeIf(selector);
      index.values().forEach(peers -> peers.removeIf(selector));
      index.values().removeIf(Set::isEmpty);
    }
  }

  /**
   * Returns the workers outside the group.
   *
   * @param slotCount the slots of all workers
   * @param fetchingCount the number of workers that could have reported a source
   * @param unfitness is higher for the workers that must leave first
   * @param tieBreaker is higher for the worker whose loss costs least
   */
  Set<Worker> selectOutsiders(
      long slotCount,
      int fetchingCount,
      ToIntFunction<Worker> unfitness,
      ToIntFunction<Worker> tieBreaker) {
    Map<Worker, Conflicts> members = new LinkedHashMap<>();
    sourcesByReporter.forEach(
        (reporter, sources) ->
            members.computeIfAbsent(reporter, Conflicts::new).sourceSlotCount =
                sources.stream().mapToLong(Worker::getSlotCount).sum());
    reportersBySource.forEach(
        (source, reporters) ->
            members.computeIfAbsent(source, Conflicts::new).reporterCount = reporters.size());
    for (Conflicts member : members.values()) {
      member.unfitness = unfitness.applyAsInt(member.worker);
      member.tieBreaker = tieBreaker.applyAsInt(member.worker);
    }
    List<Worker> removed = new ArrayList<>();
    long remainingSlotCount = slotCount;
    while (!members.isEmpty()) {
      long totalCount = remainingSlotCount;
      Worker worst =
          Collections.max(
                  members.values(),
                  Comparator.<Conflicts>comparingInt(member -> member.unfitness)
                      .thenComparingDouble(member -> computeCost(member, totalCount, fetchingCount))
                      .thenComparingInt(member -> member.tieBreaker))
              .worker;
      members.remove(worst);
      removed.add(worst);
      remainingSlotCount -= worst.getSlotCount();
      streamPeers(reportersBySource, worst)
          .flatMap(peer -> Stream.ofNullable(members.get(peer)))
          .forEach(conflicts -> conflicts.sourceSlotCount -= worst.getSlotCount());
      streamPeers(sourcesByReporter, worst)
          .flatMap(peer -> Stream.ofNullable(members.get(peer)))
          .forEach(conflicts -> conflicts.reporterCount--);
      members.values().removeIf(left -> left.sourceSlotCount == 0 && left.reporterCount == 0);
    }
    Set<Worker> outsiders = new LinkedHashSet<>(removed);
    for (Worker worker : removed.reversed()) {
      if (Stream.concat(
              streamPeers(sourcesByReporter, worker), streamPeers(reportersBySource, worker))
          .allMatch(outsiders::contains)) {
        outsiders.remove(worker);
      }
    }
    return outsiders;
  }

  /**
   * A reducer tests every source, so one that misses over half of the slots is in a minority. A
   * source is tested only by the reducers, which may all be in that minority.
   */
  private static double computeCost(Conflicts conflicts, long slotCount, int fetchingCount) {
    return Math.max(
        (double) conflicts.sourceSlotCount / (double) slotCount,
        Math.min(0.5, (double) conflicts.reporterCount / fetchingCount));
  }

  private static Stream<Worker> streamPeers(Map<Worker, Set<Worker>> index, Worker worker) {
    return index.getOrDefault(worker, Set.of()).stream();
  }
}
