package dev.millrace.coordinator.core.recovery;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Stopwatch;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the workers' disk space for the map output of each job, in order of precedence. A job
 * whose output does not fit beside those before it starts no attempt. It keeps what it has, until
 * one of those fails for lack of space. A job that cannot finish now comes last.
 */
public final class DiskSpacePolicy {
  /** How long a job has only worker faults before each deletion of other jobs' files. */
  private static final long STEP_DELAY_MILLIS = 5_000;

  private final class Reservation {
    /** Run while the job's attempts have only worker faults, and only lack storage. */
    private final Stopwatch faults = new Stopwatch(clock);

    private final Stopwatch storageOutage = new Stopwatch(clock);

    /** What its faults have shown the job to need beyond its estimate. */
    private long extraBytes;

    /** Workers may return, and other programs may free what they have filled. */
    private long peakCapacityBytes;
  }

  private final Outbox outbox;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final MapOutputTracker catalog;
  private final LogicalClock clock;
  private final Attachable.Key<Reservation> reservationKey = new Attachable.Key<>(Reservation::new);

  /** Until then, the workers' reports may not show the space that the last deletion has freed. */
  private long nextStepMillis;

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
    this.clock = clock;
  }

  public void onSuccess(Job job) {
    job.getAttachment(reservationKey).faults.setRunning(false);
  }

  public void onWorkerFault(Job job) {
    Reservation reservation = job.getAttachment(reservationKey);
    reservation.faults.setRunning(true);
    if (job.isRemoved()
        || reservation.faults.getElapsedMillis() < STEP_DELAY_MILLIS
        || clock.getActiveMillis() < nextStepMillis) {
      return;
    }
    if (tryReclaimSpace(job)) {
      nextStepMillis = clock.getActiveMillis() + STEP_DELAY_MILLIS;
    } else if (estimateOutputBytes(job) > reservation.peakCapacityBytes
        && reservation.faults.getElapsedMillis() > Cluster.RESTART_TIMEOUT_MILLIS) {
      job.getListener()
          .onFailure(
              "The map output needs about %d bytes, but the workers' disks have room for %d. Add workers or disks, or emit less"
                  .formatted(estimateOutputBytes(job), reservation.peakCapacityBytes));
    }
  }

  /** Suspends the jobs for which no space is left, and resumes the others. */
  public void updateReservations() {
    if (clock.getActiveMillis() < nextStepMillis) {
      return;
    }
    long capacityBytes = sumCapacityBytes();
    long remainingBytes = capacityBytes;
    Job first = null;
    for (Job job : sortJobs(capacityBytes)) {
      long neededBytes = estimateOutputBytes(job);
      long heldBytes = estimateHeldBytes(job);
      // An estimate may be wrong, so an oversized job runs until it has filled the unreserved
      // space.
      boolean fits =
          first == null
              || neededBytes == heldBytes
              || (neededBytes > capacityBytes ? heldBytes + 1 : neededBytes) <= remainingBytes;
      setSuspendingJob(job, fits ? null : first);
      remainingBytes -=
          fits ? neededBytes + job.getAttachment(reservationKey).extraBytes : heldBytes;
      first = first == null && neededBytes > 0 ? job : first;
    }
  }

  private void setSuspendingJob(Job job, @Nullable Job other) {
    if (!Objects.equals(job.getSuspendingJob(), other)) {
      if (other != null) {
        outbox.logWarning(
            "Job %s needs the workers' disk space, so job %s is suspended"
                .formatted(other.getLedger().getId(), job.getLedger().getId()));
      }
      graph.setSuspendingJob(job, other);
    }
  }

  /** Lists the jobs that have a shuffle, in order of precedence. */
  private List<Job> sortJobs(long capacityBytes) {
    List<Job> jobs = new ArrayList<>(graph.listJobs());
    jobs.removeIf(job -> !job.getMaps().feedsReducers());
    for (Job job : jobs) {
      Reservation reservation = job.getAttachment(reservationKey);
      reservation.storageOutage.setRunning(job.isStorageUnavailable());
      reservation.peakCapacityBytes = Math.max(reservation.peakCapacityBytes, capacityBytes);
    }
    jobs.sort(
        Comparator.comparing((Job job) -> !canFinish(job, capacityBytes))
            .thenComparingInt(job -> -job.getLedger().getPriority())
            .thenComparingLong(Job::getSequence));
    return jobs;
  }

  private boolean canFinish(Job job, long capacityBytes) {
    return estimateOutputBytes(job) <= capacityBytes
        && job.getAttachment(reservationKey).storageOutage.getElapsedMillis()
            < Cluster.RESTART_TIMEOUT_MILLIS;
  }

  /**
   * Deletes all copies, or else the outputs of the last job that follows {@code job}. The faults
   * have another cause unless those files could at least double the free space.
   */
  private boolean tryReclaimSpace(Job job) {
    List<Job> jobs = sortJobs(sumCapacityBytes());
    List<Job> laterJobs =
        jobs.subList(jobs.indexOf(job) + 1, jobs.size()).stream()
            .filter(other -> estimateHeldBytes(other) > 0)
            .toList();
    long replicaBytes = jobs.stream().mapToLong(catalog::sumPeerReplicaBytes).sum();
    long freeBytes = sumFreeBytes(job::canUseWorker);
    if (!jobs.contains(job)
        || replicaBytes + laterJobs.stream().mapToLong(this::estimateHeldBytes).sum()
            <= freeBytes) {
      return false;
    }
    jobs.forEach(catalog::deletePeerReplicas);
    if (replicaBytes == 0) {
      Job victim = laterJobs.getLast();
      String message = "Job " + job.getLedger().getId() + " needs the workers' disk space";
      job.getAttachment(reservationKey).extraBytes += estimateHeldBytes(victim) + freeBytes;
      setSuspendingJob(victim, job);
      victim.getAttachment(reservationKey).faults.setRunning(false);
      graph.cancelAllAttempts(victim, message);
      catalog.deleteLocalFiles(victim, message);
    }
    return true;
  }

  private long sumCapacityBytes() {
    return sumFreeBytes(worker -> !worker.isDraining())
        + graph.listJobs().stream().mapToLong(this::estimateHeldBytes).sum();
  }

  private long sumFreeBytes(Predicate<Worker> selector) {
    return cluster.getWorkers().stream().filter(selector).mapToLong(Worker::getFreeDiskBytes).sum();
  }

  /** Extrapolates from the finished maps, so it is 0 before the first one. */
  private static long estimateOutputBytes(Job job) {
    JobLedger ledger = job.getLedger();
    return (long)
        ((double) ledger.getStoredShuffleBytes()
            * job.getMaps().getTaskCount()
            / Math.max(1, job.getMaps().getWinners().getWinnerCount()));
  }

  private long estimateHeldBytes(Job job) {
    double fraction =
        (double) job.getAvailableOutputCount() / Math.max(1, job.getMaps().getTaskCount());
    return (long) (fraction * (double) estimateOutputBytes(job));
  }
}
