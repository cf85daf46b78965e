package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The workers on which a task had an outcome that their machine may have caused. Its next attempt
 * waits for one of the job's workers against which there is the least evidence.
 */
public final class TriedWorkers {
  /** A worker that fails the task this often, for any reason, is no longer worth waiting for. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** A worker with less may have failed for a lack of space. */
  private static final long MIN_FREE_DISK_BYTES = 1L << 30;

  /** In ascending order. */
  private enum Evidence {
    NONE,
    SAME_HOST,
    SKIPPED_RECORDS,
    FAILED
  }

  private final Job job;
  private final Set<String> hostNames = new HashSet<>();
  private final Set<String> skippingWorkerIds = new HashSet<>();
  private final Set<String> failedWorkerIds = new HashSet<>();
  private final Map<String, Integer> failureCounts = new HashMap<>();
  private boolean hasRetriedFailures;
  private boolean suspectsMachine;
  private boolean hasStoppedWaiting;

  TriedWorkers(Job job) {
    this.job = job;
  }

  public void addSkippingWorker(Worker worker) {
    skippingWorkerIds.add(worker.getId());
    hostNames.add(worker.getHost().getName());
  }

  /** {@code isMachineError} is whether the failure itself points to the worker's machine. */
  public void addFailedWorker(Worker worker, boolean isMachineError) {
    failedWorkerIds.add(worker.getId());
    hostNames.add(worker.getHost().getName());
    suspectsMachine |= isMachineError;
  }

  /** Counts a failure that may well be temporary. */
  public void countFailure(Worker worker) {
    failureCounts.merge(worker.getId(), 1, Integer::sum);
  }

  /**
   * Returns whether {@code worker} may confirm skipped records. If only the failures of better
   * workers permit that, those are first tried once more, because an outage may have just ended.
   */
  public boolean tryConfirmSkips(Worker worker, Cluster cluster) {
    if (!hasRetriedFailures && !failureCounts.isEmpty()) {
      hasRetriedFailures = true;
      failureCounts.clear();
    }
    return acceptsWorker(worker, cluster);
  }

  /**
   * Returns whether {@code worker} is on a host, or else is a worker, that the task has not tried.
   */
  public boolean isUntried(Worker worker, Cluster cluster) {
    Evidence evidence = getEvidence(worker);
    return evidence == Evidence.NONE
        || (evidence == Evidence.SAME_HOST && cluster.getHostCount() == 1);
  }

  /**
   * Lets the task preempt jobs of its rank. Unless it has skipped records, it also accepts each
   * worker that shows no sign of a fault.
   */
  public void stopWaiting() {
    hasStoppedWaiting = true;
  }

  public boolean hasStoppedWaiting() {
    return hasStoppedWaiting;
  }

  boolean acceptsWorker(Worker worker, Cluster cluster) {
    Evidence evidence = getEvidence(worker);
    return isUntried(worker, cluster)
        || (hasStoppedWaiting
            && skippingWorkerIds.isEmpty()
            && !suspectsMachine
            && worker.getFault() == null
            && worker.getFreeDiskBytes() >= MIN_FREE_DISK_BYTES)
        || streamCandidates(cluster)
            .noneMatch(
                other -> getEvidence(other).compareTo(evidence) < 0 && job.canUseWorker(other));
  }

  /** Includes restarting workers if records or a job's progress would otherwise be lost. */
  private Stream<Worker> streamCandidates(Cluster cluster) {
    return !skippingWorkerIds.isEmpty()
            || (suspectsMachine && job.getMaps().getWinners().getWinnerCount() > 0)
        ? Stream.concat(cluster.getWorkers().stream(), cluster.getAbsentWorkers().stream())
        : cluster.getWorkers().stream();
  }

  private Evidence getEvidence(Worker worker) {
    if (failedWorkerIds.contains(worker.getId())
        || failureCounts.getOrDefault(worker.getId(), 0) >= MAX_FAILURE_COUNT) {
      return Evidence.FAILED;
    }
    if (skippingWorkerIds.contains(worker.getId())) {
      return Evidence.SKIPPED_RECORDS;
    }
    return hostNames.contains(worker.getHost().getName()) ? Evidence.SAME_HOST : Evidence.NONE;
  }
}
