package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Stopwatch;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Fails a job whose map output fits neither on the workers' disks nor in storage, to which the
 * {@link MapOutputTracker} evicts it.
 */
public final class DiskSpacePolicy {
  private final class JobSpace {
    /** Runs while the job's attempts have only worker faults. */
    private final Stopwatch faults = new Stopwatch(clock);

    /** Workers may return, and other programs may free what they have filled. */
    private long peakCapacityBytes;
  }

  private final Cluster cluster;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final LogicalClock clock;
  private final Attachable.Key<JobSpace> spaceKey = new Attachable.Key<>(JobSpace::new);

  public DiskSpacePolicy(
      LogicalClock clock, Cluster cluster, TaskGraph graph, MapOutputTracker catalog) {
    this.cluster = cluster;
    this.graph = graph;
    this.catalog = catalog;
    this.clock = clock;
  }

  public void setFaulting(Job job, boolean isFaulting) {
    job.getAttachment(spaceKey).faults.setRunning(isFaulting);
  }

  /** Of the jobs that block each other, the largest one of the lowest priority fails. */
  public void checkJobs() {
    long freeBytes = cluster.getWorkers().stream().mapToLong(Worker::getFreeDiskBytes).sum();
    long localBytes = graph.listJobs().stream().mapToLong(catalog::getLocalBytes).sum();
    List<Job> blockedJobs = new ArrayList<>();
    for (Job job : graph.listJobs()) {
      JobSpace space = job.getAttachment(spaceKey);
      space.peakCapacityBytes = Math.max(space.peakCapacityBytes, freeBytes + localBytes);
      if (catalog.getLocalBytes(job) > 0
          && localBytes > freeBytes
          && space.faults.getElapsedMillis() > Cluster.RESTART_TIMEOUT_MILLIS) {
        blockedJobs.add(job);
      }
    }
    long neededBytes = blockedJobs.stream().mapToLong(DiskSpacePolicy::estimateOutputBytes).sum();
    blockedJobs.stream()
        .max(
            Comparator.comparingInt((Job job) -> -job.getLedger().getPriority())
                .thenComparingLong(DiskSpacePolicy::estimateOutputBytes)
                .thenComparingLong(Job::getSequence))
        .filter(job -> neededBytes > job.getAttachment(spaceKey).peakCapacityBytes)
        .ifPresent(job -> failJob(job, neededBytes));
  }

  private void failJob(Job job, long neededBytes) {
    long outputBytes = estimateOutputBytes(job);
    job.getListener()
        .onFailure(
            "The map output needs about %d bytes, and that of other jobs %d, but the workers' disks have room for %d, and storage does not accept the rest. Add disks or quota, or emit less"
                .formatted(
                    outputBytes,
                    neededBytes - outputBytes,
                    job.getAttachment(spaceKey).peakCapacityBytes));
    graph.listJobs().forEach(other -> setFaulting(other, false));
  }

  private static long estimateOutputBytes(Job job) {
    return job.estimatePartitionBytes() * job.getReduces().getTaskCount();
  }
}
