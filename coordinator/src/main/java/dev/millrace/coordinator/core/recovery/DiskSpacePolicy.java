package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Stopwatch;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.shuffle.OutputHolder;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Makes room for a job whose attempts keep failing on disks that map outputs have filled. No job
 * might otherwise end and free them. It first deletes all copies. It then suspends the jobs that
 * rank behind, the last one first, and deletes their outputs.
 */
public final class DiskSpacePolicy {
  /** How long a job has only worker faults before each such step. */
  private static final long STEP_DELAY_MILLIS = 5_000;

  private static final Comparator<Job> PRECEDENCE =
      Comparator.<Job>comparingInt(job -> -job.getLedger().getPriority())
          .thenComparingLong(Job::getSequence);

  /** The free space beyond which something other than map outputs must have filled the disks. */
  private static final class ResumptionThreshold {
    private long freeBytes;
  }

  private static final Attachable.Key<ResumptionThreshold> THRESHOLD =
      new Attachable.Key<>(ResumptionThreshold::new);

  private final Outbox outbox;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final Attachable.Key<Stopwatch> faultDurationKey;

  public DiskSpacePolicy(
      Outbox outbox,
      LogicalClock clock,
      Cluster cluster,
      TaskGraph graph,
      MapOutputTracker catalog) {
    this.outbox = outbox;
    this.cluster = cluster;
    this.graph = graph;
    this.catalog = catalog;
    faultDurationKey = new Attachable.Key<>(() -> new Stopwatch(clock));
  }

  public void onSuccess(Job job) {
    job.getAttachment(faultDurationKey).setRunning(false);
  }

  public void onWorkerFault(Job job) {
    Stopwatch faultDuration = job.getAttachment(faultDurationKey);
    faultDuration.setRunning(true);
    if (!job.isRemoved() && faultDuration.getElapsedMillis() >= STEP_DELAY_MILLIS) {
      faultDuration.restart();
      reclaimSpace(job);
    }
  }

  /**
   * Ends the suspension of {@code job} if the other job has ended or no longer precedes it, or if
   * ample space has become free.
   */
  public void checkSuspension(Job job) {
    Job other = job.getSuspendingJob();
    if (other != null && (other.isRemoved() || PRECEDENCE.compare(job, other) < 0)) {
      graph.setSuspendingJob(job, null);
    } else if (other != null && sumFreeBytes(other) > job.getAttachment(THRESHOLD).freeBytes) {
      // If that proves too little, the next suspension does not end in the same way.
      job.getAttachment(THRESHOLD).freeBytes = 2 * sumFreeBytes(other);
      graph.setSuspendingJob(job, null);
    }
  }

  /** The faults have another cause unless that could at least double the cluster's free space. */
  private void reclaimSpace(Job job) {
    List<Job> jobs = graph.listJobs();
    List<Job> laterJobs =
        jobs.stream()
            .filter(other -> PRECEDENCE.compare(job, other) < 0 && sumOutputBytes(other) > 0)
            .toList();
    long copiedBytes = jobs.stream().mapToLong(catalog::sumCopiedBytes).sum();
    long freeBytes = sumFreeBytes(job);
    if (copiedBytes + laterJobs.stream().mapToLong(this::sumOutputBytes).sum() <= freeBytes) {
      return;
    }
    jobs.forEach(catalog::stopCopying);
    if (copiedBytes == 0) {
      suspendJob(Collections.max(laterJobs, PRECEDENCE), job);
    }
  }

  private void suspendJob(Job victim, Job job) {
    String message = "Job " + job.getLedger().getId() + " needs the workers' disk space";
    outbox.logWarning(message + ", so job " + victim.getLedger().getId() + " is suspended");
    long capacityBytes =
        sumFreeBytes(job) + graph.listJobs().stream().mapToLong(this::sumOutputBytes).sum();
    ResumptionThreshold threshold = victim.getAttachment(THRESHOLD);
    threshold.freeBytes = Math.max(threshold.freeBytes, 2 * capacityBytes);
    graph.setSuspendingJob(victim, job);
    graph.cancelAllAttempts(victim, message);
    for (OutputHolder holder : catalog.listHolders(victim)) {
      holder.listOutputs().forEach(output -> catalog.loseOutput(output, message));
    }
  }

  private long sumFreeBytes(Job job) {
    return cluster.getWorkers().stream()
        .filter(job::canUseWorker)
        .mapToLong(Worker::getFreeDiskBytes)
        .sum();
  }

  private long sumOutputBytes(Job job) {
    return catalog.listHolders(job).stream().mapToLong(OutputHolder::getStoredBytes).sum();
  }
}
