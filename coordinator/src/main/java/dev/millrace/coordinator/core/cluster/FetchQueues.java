package dev.millrace.coordinator.core.cluster;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the sources for which far more fetches wait than for their peers. The cause can be a fault
 * or mere load, so this justifies only a reaction that adds no work.
 */
final class FetchQueues {
  /** A queue is long at this many times the median, and at least this many fetches. */
  private static final double LONG_QUEUE_FACTOR = 8;

  /** It must also hold this part of all fetches, because queues vary widely in a large cluster. */
  private static final double MIN_WAIT_FRACTION = 0.2;

  private final Map<Worker, Double> waitMillisBySource = new LinkedHashMap<>();
  private Set<Worker> longQueueSources = Set.of();
  private List<Worker> backloggedSources = List.of();

  void addWait(Worker source, double waitMillis) {
    waitMillisBySource.merge(source, waitMillis, Double::sum);
  }

  /** Returns the sources whose queues were long in both of the last two windows. */
  List<Worker> getBackloggedSources() {
    return backloggedSources;
  }

  void endWindow(double windowMillis, Collection<Worker> workers) {
    double medianMillis =
        PeerComparator.computeMedian(
            workers.stream().mapToDouble(worker -> waitMillisBySource.getOrDefault(worker, 0.0)));
    double totalMillis = waitMillisBySource.values().stream().reduce(0.0, Double::sum);
    double minWaitMillis =
        Math.max(
            LONG_QUEUE_FACTOR * Math.max(windowMillis, medianMillis),
            MIN_WAIT_FRACTION * totalMillis);
    waitMillisBySource.values().removeIf(waitMillis -> waitMillis < minWaitMillis);
    backloggedSources =
        waitMillisBySource.keySet().stream().filter(longQueueSources::contains).toList();
    longQueueSources = Set.copyOf(waitMillisBySource.keySet());
    waitMillisBySource.clear();
  }
}
