package dev.millrace.coordinator.core.scheduling;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.TaskGraph;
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
  private final TaskGraph graph;
  private final LogicalClock clock;

  Preemptor(JobQueue queue, TaskGraph graph, LogicalClock clock) {
    this.graph = graph;
    this.queue = queue;
    this.clock = clock;
  }

  @Nullable Preemption findPreemption(JobQueue.Entry preemptingJob, Placement placement) {
    Job job = preemptingJob.job();
    if (!preemptingJob.isRunnable() && job.isOutputMissing()) {
      return null;
    }
    // A job whose attempts fail on storage would only waste the slots that it takes.
    boolean mayPreemptOthers =
        job.getInfrastructureFailure() == null
            || job.getInfrastructureFailure().getCause() != FailureCause.STORAGE_UNAVAILABLE;
    Preemption preemption =
        mayPreemptOthers ? findLowerRank(preemptingJob.demandRank(), placement) : null;
    if (preemption == null
        && mayPreemptOthers
        && queue.hasAttemptsBelow(preemptingJob.demandRank())) {
      preemption = findLocalVictim(job, placement);
    }
    if (preemption == null && placement.getStage().feedsReducers()) {
      preemption = findOwnReducer(job, placement);
    }
    if (preemption == null
        && mayPreemptOthers
        && preemptingJob.isRunnable()
        && isStarved(preemptingJob)) {
      preemption = findFairShareVictim(preemptingJob, placement);
    }
    return preemption;
  }

  private @Nullable Preemption findFairShareVictim(
      JobQueue.Entry preemptingJob, Placement placement) {
    Job holder = queue.findJobAboveFairShare(preemptingJob);
    if (holder == null) {
      holder = queue.findLargeJob(preemptingJob, MAX_SCANNED_JOBS);
    }
    if (holder != null && !queue.isProtected(holder, preemptingJob.job())) {
      return findYoungestAttempt(holder, placement, true);
    }
    return BoundedScan.findFirst(
        queue.listExpressVictims(preemptingJob, MAX_SCANNED_JOBS),
        job -> findNoncriticalAttempt(job, placement));
  }

  /** Spares a stage's last wave, in which each restart would delay the end of {@code job}. */
  private static @Nullable Preemption findNoncriticalAttempt(Job job, Placement placement) {
    if (job.countAwaitedMaps() > 0 && !job.getFetchingReducers().isEmpty()) {
      return findVictim(job.getFetchingReducers().reversed(), placement, true);
    }
    Stage stage = job.findRunnableStage();
    return stage == null ? null : findVictim(stage.getRunning().reversed(), placement, true);
  }

  private @Nullable Preemption findLowerRank(int rank, Placement placement) {
    if (!queue.hasAttemptsBelow(rank)) {
      return null;
    }
    Preemption preemption = findWaitingReducer(rank - 1, placement);
    if (preemption == null) {
      preemption =
          BoundedScan.findFirst(
              queue.listJobsBelow(rank, placement.getStage().getJob(), MAX_SCANNED_JOBS),
              job -> findYoungestAttempt(job, placement, false));
    }
    return preemption != null ? preemption : findWaitingReducer(rank, placement);
  }

  private @Nullable Preemption findWaitingReducer(int rank, Placement placement) {
    return BoundedScan.findFirst(
        queue.listWaitingJobsBelow(rank, MAX_SCANNED_JOBS),
        job -> findVictim(job.getFetchingReducers().reversed(), placement, false));
  }

  /** Searches the hosts that store the next map's input, which a search by age can miss. */
  private @Nullable Preemption findLocalVictim(Job job, Placement placement) {
    List<Attempt> candidates =
        requireNonNull(placement.getStage().getPending().getAll().findFirst())
            .getLocalHosts()
            .stream()
            .flatMap(host -> host.getWorkers().stream())
            .flatMap(worker -> graph.listAttempts(worker).stream())
            .limit(BoundedScan.LIMIT)
            .filter(
                attempt ->
                    job.getFetchingReducers().contains(attempt)
                        || (attempt.isRunning()
                            && !queue.isProtected(attempt.getJob(), job)
                            && attempt.getJob().getLedger().getPriority()
                                < job.getLedger().getPriority()))
            .toList();
    return findVictim(candidates, placement, false);
  }

  /** Unlike the searches by age, this one reaches every reducer in time, so a map always runs. */
  private static @Nullable Preemption findOwnReducer(Job job, Placement placement) {
    return job.scanFetchingReducers(victim -> matchVictim(victim, placement, false));
  }

  private boolean isStarved(JobQueue.Entry preemptingJob) {
    return preemptingJob.state().getBlockedMillis(clock.getActiveMillis())
        >= (preemptingJob.job().isSmall() ? SMALL_JOB_TIMEOUT_MILLIS : FAIR_SHARE_TIMEOUT_MILLIS);
  }

  private static @Nullable Preemption findYoungestAttempt(
      Job job, Placement placement, boolean forFairShare) {
    Preemption preemption =
        findVictim(job.getMaps().getRunning().reversed(), placement, forFairShare);
    return preemption != null
        ? preemption
        : findVictim(job.getReduces().getRunning().reversed(), placement, forFairShare);
  }

  private static @Nullable Preemption findVictim(
      Iterable<Attempt> candidates, Placement placement, boolean forFairShare) {
    return BoundedScan.findFirst(
        candidates, victim -> matchVictim(victim, placement, forFairShare));
  }

  private static @Nullable Preemption matchVictim(
      Attempt victim, Placement placement, boolean forFairShare) {
    Placement.Match match = victim.isQueued() ? null : placement.matchWorker(victim.getWorker());
    return match == null ? null : new Preemption(victim, match, forFairShare);
  }
}
