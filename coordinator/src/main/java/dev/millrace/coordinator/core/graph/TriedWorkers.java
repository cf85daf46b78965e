package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Worker;
import java.util.HashSet;
import java.util.Set;

/**
 * The workers on which a task had an outcome that their machine may have caused. Its next attempt
 * waits for another host, or failing that another worker, for as long as the job has one.
 */
final class TriedWorkers {
  /** How much a worker has in common with the tried ones, in ascending order. */
  private enum Overlap {
    NONE,
    HOST,
    WORKER
  }

  private final Job job;
  private final Set<String> workerIds = new HashSet<>();
  private final Set<String> hostNames = new HashSet<>();

  TriedWorkers(Job job) {
    this.job = job;
  }

  void addWorker(Worker worker) {
    workerIds.add(worker.getId());
    hostNames.add(worker.getHost().getName());
  }

  boolean acceptsWorker(Worker worker, Cluster cluster) {
    Overlap overlap = getOverlap(worker);
    return overlap == Overlap.NONE
        || (overlap == Overlap.HOST && cluster.getHostCount() == 1)
        || cluster.getWorkers().stream()
            .noneMatch(
                other -> getOverlap(other).compareTo(overlap) < 0 && job.canUseWorker(other));
  }

  private Overlap getOverlap(Worker worker) {
    if (workerIds.contains(worker.getId())) {
      return Overlap.WORKER;
    }
    return hostNames.contains(worker.getHost().getName()) ? Overlap.HOST : Overlap.NONE;
  }
}
