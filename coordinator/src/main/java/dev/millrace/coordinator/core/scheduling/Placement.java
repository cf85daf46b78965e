package dev.millrace.coordinator.core.scheduling;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.HostEstimator;
import dev.millrace.coordinator.core.cluster.IdleWorkers;
import dev.millrace.coordinator.core.cluster.Resource;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.PendingTasks;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.view.AttemptReason;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Matches one stage's pending tasks with workers at one instant. */
final class Placement {
  /** A task and the worker on which it may start. */
  record Match(Task task, Worker worker) {}

  /** A 1 Gbit/s link, until a faster one has been measured. */
  private static final double MIN_LINK_BYTES_PER_MILLI = 120_000;

  private static final double MAX_LOCALITY_WAIT_MILLIS = 30_000;

  /** What balancing the hosts' queues is worth, relative to reading a whole split locally. */
  private static final double BALANCE_WEIGHT = 0.25;

  private final Stage stage;
  private final WorkerFilter filter;
  private final Job job;
  private final PendingTasks pending;
  private final QueuedJob queued;
  private final SharedScans scans;
  private final Cluster cluster;
  private final long nowMillis;
  private final boolean allowsRemoteReads;

  Placement(
      Stage stage,
      QueuedJob queued,
      WorkerFilter filter,
      SharedScans scans,
      Cluster cluster,
      HostEstimator estimator,
      long nowMillis) {
    this.stage = stage;
    this.queued = queued;
    this.filter = filter;
    this.scans = scans;
    this.cluster = cluster;
    this.nowMillis = nowMillis;
    job = stage.getJob();
    pending = stage.getPending();
    allowsRemoteReads =
        isRemoteReadFaster(
            Math.max(MIN_LINK_BYTES_PER_MILLI, estimator.getTypicalRate(Resource.INBOUND_LINK)));
  }

  Stage getStage() {
    return stage;
  }

  WorkerFilter getFilter() {
    return filter;
  }

  /** Returns a match on a healthy worker with a free slot: a local one, a warm one, or any. */
  @Nullable Match findIdleMatch() {
    IdleWorkers idle = cluster.getIdleWorkers();
    Worker common = job.getColocation().getWorker();
    Match match = common != null && common.hasFreeSlot() ? matchWorker(common) : null;
    boolean hasRemoteTasks = pending.getWithoutLocalWorker().findFirst() != null;
    if (match == null && hasRemoteTasks && pending.getHostCount() > 0) {
      match = idle.scanSuspectWorkers(this::matchLastReplica);
    }
    if (match != null || idle.getHostCount() == 0) {
      return match;
    }
    Function<Host, @Nullable Match> probe =
        host ->
            pending.countLocalTasks(host) > 0
                ? idle.scanHealthyWorkers(host, this::matchWorker)
                : null;
    match =
        pending.getHostCount() < idle.getHostCount()
            ? pending.scanHosts(probe)
            : idle.scanHosts(probe);
    if (match == null && (allowsRemoteReads || hasRemoteTasks)) {
      match = findWarmMatch();
      if (match == null) {
        match = idle.scanHealthyWorkers(this::matchWorker);
      }
    }
    Match immediate =
        match == null || hasEnoughFreeSlots(job, match.worker())
            ? null
            : idle.scanHealthyWorkers(
                other -> hasEnoughFreeSlots(job, other) ? matchWorker(other) : null);
    return immediate != null ? immediate : match;
  }

  static boolean hasEnoughFreeSlots(Job job, Worker worker) {
    return worker.getAssignedSlotCount() + worker.countSlots(job.getLedger().getRequest())
        <= worker.getSlotCount();
  }

  /** Returns the best pending task for a worker, whether or not it has a free slot. */
  @Nullable Match matchWorker(Worker worker) {
    if (!filter.allowsWorker(worker)) {
      return null;
    }
    ToDoubleFunction<Task> remoteScorer =
        task -> filter.allowsTask(task, worker) ? scoreRemoteTask(task, worker.getHost()) : -1;
    Task task =
        pending.findBestLocalTask(
            worker.getHost(),
            local ->
                filter.allowsTask(local, worker) ? scoreLocalTask(local, worker.getHost()) : -1);
    if (task == null) {
      task = pending.getWithoutLocalWorker().findBest(remoteScorer);
    }
    if (task == null && allowsRemoteReads) {
      task = pending.getAll().findBest(remoteScorer);
    }
    return task == null ? null : new Match(task, worker);
  }

  /** Compares what a remote read adds to a map with the past and expected wait for a local slot. */
  private boolean isRemoteReadFaster(double linkRate) {
    // A local slot is not worth the preemption of an older reducer.
    if (pending.getHostCount() == 0 || !job.getFetchingReducers().isEmpty()) {
      return true;
    }
    double typicalMillis = (double) stage.getDurations().getTypicalMillis();
    double slotsPerHost = (double) cluster.getSlotCount() / Math.max(1, cluster.getHostCount());
    double readMillis =
        (double) requireNonNull(pending.getAll().findFirst()).getInputBytes()
            * slotsPerHost
            / linkRate;
    double waitedMillis =
        queued.getLocalityWaitSinceMillis() < 0
            ? 0
            : (double) (nowMillis - queued.getLocalityWaitSinceMillis());
    // Until a duration is known, the local maps take at least as long as the job has waited.
    double expectedMillis =
        (typicalMillis > 0 ? typicalMillis : waitedMillis)
            * (0.5 + pending.size() / (pending.getHostCount() * slotsPerHost));
    return Math.max(waitedMillis, expectedMillis)
        >= Math.min(readMillis - typicalMillis, MAX_LOCALITY_WAIT_MILLIS);
  }

  /** If a split's only replica is behind a slow link, its map runs there instead of reading it. */
  private @Nullable Match matchLastReplica(Worker worker) {
    if (!(worker.isSlow(Resource.OUTBOUND_LINK) || worker.isSlow(Resource.INBOUND_LINK))
        || !WorkerFilter.canRunJob(job, worker, nowMillis)) {
      return null;
    }
    Task task =
        pending.findBestLocalTask(
            worker.getHost(),
            local ->
                !local.hasWinner()
                        && !local.isColocated()
                        && local.getRunning().isEmpty()
                        && local.getAvoidedWorkers().isEmpty()
                        && job.getInput()
                                .computeStoredFraction(
                                    local,
                                    host ->
                                        !host.equals(worker.getHost())
                                            && host.getRemoteReadSpeed() == 1)
                            < 0.5
                    ? Double.POSITIVE_INFINITY
                    : -1);
    return task == null ? null : new Match(task, worker);
  }

  private @Nullable Match findWarmMatch() {
    for (Worker worker = queued.takeWarmWorker();
        worker != null;
        worker = queued.takeWarmWorker()) {
      Match match = worker.isHealthy() && worker.hasFreeSlot() ? matchWorker(worker) : null;
      if (match != null) {
        return match;
      }
    }
    return null;
  }

  /**
   * Prefers a repeated attempt, then the split with the most local bytes, then the one whose other
   * hosts have the longest queues, so that all disks run out of local work together.
   */
  private double scoreLocalTask(Task task, Host host) {
    if (task.getNextReason() != AttemptReason.FIRST) {
      return Double.POSITIVE_INFINITY;
    }
    if (scans.isFollower(task)) {
      return 0;
    }
    double alternativeCount = pending.size();
    int unhealthyCount = 0;
    for (Host other : task.getLocalHosts()) {
      if (!other.hasHealthyWorker()) {
        unhealthyCount++;
      } else if (!other.equals(host)) {
        alternativeCount = Math.min(alternativeCount, pending.countLocalTasks(other));
      }
    }
    return job.getInput().computeStoredFraction(task, host::equals)
        + BALANCE_WEIGHT * (alternativeCount / pending.size() + unhealthyCount);
  }

  /** Prefers a repeated attempt, then the split with the most bytes in the reader's rack. */
  private double scoreRemoteTask(Task task, Host host) {
    if (task.getNextReason() == AttemptReason.FIRST && scans.isFollower(task)) {
      return 0;
    }
    if (task.getNextReason() != AttemptReason.FIRST
        || !stage.isMap()
        || !job.getInput().hasSeveralRacks()) {
      return Double.POSITIVE_INFINITY;
    }
    return 1
        + job.getInput()
            .computeStoredFraction(task, other -> other.getRack().equals(host.getRack()));
  }
}
