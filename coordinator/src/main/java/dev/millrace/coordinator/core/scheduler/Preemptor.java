package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.protocol.message.FailureCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the attempt that gives up its slot when a job finds no free one. */
final class Preemptor {
  /** An attempt to cancel, and the task that takes its slot. */
  record Preemption(Attempt victim, Placement.Match match, boolean forFairShare) {}

  private static final int MAX_SCANNED_JOBS = 8;
  private static final long SMALL_JOB_TIMEOUT_MILLIS = 30;
  private static final long FAIR_SHARE_TIMEOUT_MILLIS = 5_000;

  private final JobQueue queue;
  private final WorkerPool workers;
  private final LogicalClock clock;

  Preemptor(JobQueue queue, WorkerPool workers, LogicalClock clock) {
    this.workers = workers;
    this.queue = queue;
    this.clock = clock;
  }

  @Nullable Preemption findPreemption(JobQueue.Entry claimant, Placement placement) {
    Job job = claimant.job();
    if (!claimant.isRunnable() && job.isOutputMissing()) {
      return null;
    }
    // A job whose attempts fail on storage would only waste the slots that it takes.
    boolean mayPreemptOthers =
        job.infrastructureFailure == null
            || job.infrastructureFailure.getCause() != FailureCause.STORAGE_UNAVAILABLE;
    Preemption preemption =
        mayPreemptOthers ? findLowerRank(claimant.demandRank(), placement) : null;
    if (preemption == null && mayPreemptOthers && queue.hasAttemptsBelow(claimant.demandRank())) {
      preemption = findLocalVictim(job, placement);
    }
    if (preemption == null && placement.stage.feedsReducers) {
      preemption = findOwnReducer(job, placement);
    }
    if (preemption == null && mayPreemptOthers && claimant.isRunnable() && isStarved(job)) {
      preemption = findFairShareVictim(claimant, placement);
    }
    return preemption;
  }

  private @Nullable Preemption findFairShareVictim(JobQueue.Entry claimant, Placement placement) {
    Job holder = queue.findJobAboveFairShare(claimant);
    if (holder == null) {
      holder = queue.findLargeJob(claimant, MAX_SCANNED_JOBS);
    }
    if (holder != null && !queue.isProtected(holder, claimant.job())) {
      return findYoungestAttempt(holder, placement, true);
    }
    return BoundedScan.findFirst(
        queue.listExpressVictims(claimant, MAX_SCANNED_JOBS),
        job -> findNoncriticalAttempt(job, placement));
  }

  /** Spares a stage's last wave, in which each restart would delay the end of {@code job}. */
  private static @Nullable Preemption findNoncriticalAttempt(Job job, Placement placement) {
    if (job.countAwaitedMaps() > 0 && !job.fetchingReducers.isEmpty()) {
      return findVictim(job.fetchingReducers.reversed(), placement, true);
    }
    Stage stage = job.findRunnableStage();
    return stage == null ? null : findVictim(stage.running.reversed(), placement, true);
  }

  private @Nullable Preemption findLowerRank(int rank, Placement placement) {
    if (!queue.hasAttemptsBelow(rank)) {
      return null;
    }
    Preemption preemption = findWaitingReducer(rank - 1, placement);
    if (preemption == null) {
      preemption =
          BoundedScan.findFirst(
              queue.listJobsBelow(rank, placement.stage.job, MAX_SCANNED_JOBS),
              job -> findYoungestAttempt(job, placement, false));
    }
    return preemption != null ? preemption : findWaitingReducer(rank, placement);
  }

  private @Nullable Preemption findWaitingReducer(int rank, Placement placement) {
    return BoundedScan.findFirst(
        queue.listWaitingJobsBelow(rank, MAX_SCANNED_JOBS),
        job -> findVictim(job.fetchingReducers.reversed(), placement, false));
  }

  /** Searches the hosts that store the next map's input, which a search by age can miss. */
  private @Nullable Preemption findLocalVictim(Job job, Placement placement) {
    List<Attempt> candidates =
        placement.stage.pending.all.getFirst().hosts.stream()
            .flatMap(host -> workers.hosts.healthyWorkers.getElements(host).stream())
            .flatMap(worker -> worker.attempts.stream())
            .limit(BoundedScan.LIMIT)
            .filter(
                attempt ->
                    job.fetchingReducers.contains(attempt)
                        || (attempt.isRunning()
                            && !queue.isProtected(attempt.job, job)
                            && attempt.job.ledger.getPriority() < job.ledger.getPriority()))
            .toList();
    return findVictim(candidates, placement, false);
  }

  /** Unlike the searches by age, this one reaches every reducer in time, so a map always runs. */
  private static @Nullable Preemption findOwnReducer(Job job, Placement placement) {
    return BoundedScan.findRotating(
        job.fetchingReducers, victim -> matchVictim(victim, placement, false));
  }

  private boolean isStarved(Job job) {
    boolean small = job.isSmall();
    return clock.getActiveMillis() - job.blockedSinceMillis
        >= (small ? SMALL_JOB_TIMEOUT_MILLIS : FAIR_SHARE_TIMEOUT_MILLIS);
  }

  private static @Nullable Preemption findYoungestAttempt(
      Job job, Placement placement, boolean forFairShare) {
    Preemption preemption = findVictim(job.maps.running.reversed(), placement, forFairShare);
    return preemption != null
        ? preemption
        : findVictim(job.reduces.running.reversed(), placement, forFairShare);
  }

  private static @Nullable Preemption findVictim(
      Iterable<Attempt> candidates, Placement placement, boolean forFairShare) {
    return BoundedScan.findFirst(
        candidates, victim -> matchVictim(victim, placement, forFairShare));
  }

  private static @Nullable Preemption matchVictim(
      Attempt victim, Placement placement, boolean forFairShare) {
    Placement.Match match = placement.matchWorker(victim.worker);
    return match == null ? null : new Preemption(victim, match, forFairShare);
  }
}
