package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.TaskKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The scheduling pass, which gives slots to jobs in the order of the {@link JobQueue}. */
final class TaskAssigner {
  /** A pass that follows an event gives up after this many jobs that cannot use a slot. */
  private static final int MAX_SKIPPED_JOBS = 8;

  private static final double MAX_WAITING_REDUCER_SLOT_FRACTION = 0.9;

  /** Maps shorter than this are queued at the worker, which hides the round trip between them. */
  private static final long MAX_QUEUED_MAP_MILLIS = 100;

  private final LogicalClock clock;
  private final WorkerPool workers;
  private final JobQueue queue;
  private final AttemptTracker attempts;
  private final Preemptor preemptor;

  /** Workers that have finished a map since the previous pass. */
  private final SequencedSet<Worker> queueCandidates = new LinkedHashSet<>();

  TaskAssigner(LogicalClock clock, WorkerPool workers, JobQueue queue, AttemptTracker attempts) {
    this.clock = clock;
    this.workers = workers;
    this.queue = queue;
    this.attempts = attempts;
    preemptor = new Preemptor(queue, workers, clock);
  }

  /** Notes that an attempt's executor is now warm for its job. */
  void onSuccess(Attempt attempt) {
    attempt.job.warmWorkers.addFirst(attempt.worker);
    attempt.job.firstResultMillis =
        Math.min(attempt.job.firstResultMillis, clock.getActiveMillis());
    if (attempt.task.stage.kind == TaskKind.MAP) {
      attempt.participant.finishedMapCount++;
      Stage maps = attempt.job.maps;
      (attempt.task.hosts.contains(attempt.worker.host) ? maps.localMillis : maps.remoteMillis)
          .addSample((double) (clock.getActiveMillis() - attempt.startMillis));
      queueCandidates.add(attempt.worker);
    } else {
      attempt.participant.finishedReduceCount++;
    }
  }

  /** Preempts a reducer if maps are queued at a worker whose slots may all wait for maps. */
  void unblockQueuedMaps(Worker worker) {
    if (worker.attempts.size() <= worker.slotCount) {
      return;
    }
    List<Attempt> reducers =
        worker.attempts.stream()
            .filter(attempt -> attempt.job.fetchingReducers.contains(attempt))
            .toList();
    List<Attempt> maps =
        worker.attempts.stream()
            .filter(attempt -> attempt.job.maps.running.contains(attempt))
            .toList();
    if (reducers.size() >= worker.slotCount
        && !maps.isEmpty()
        && maps.stream().allMatch(Attempt::isStarting)) {
      attempts.cancelAttempt(
          reducers.getLast(), AttemptState.PREEMPTED, "A map was queued behind it");
    }
  }

  /** Starts attempts. Only an {@code exhaustive} pass visits every job that needs a slot. */
  void runPass(boolean exhaustive) {
    List<Job> skippedJobs = new ArrayList<>();
    for (JobQueue.Entry entry = queue.findFirst(); entry != null; entry = queue.findFirst()) {
      if (startNextAttempt(entry, skippedJobs.isEmpty())) {
        continue;
      }
      boolean slotsRemain =
          !workers.idle.getHosts().isEmpty() || queue.hasAttemptsBelow(entry.demandRank());
      if (slotsRemain && entry.job().localityWaitSinceMillis < 0) {
        entry.job().localityWaitSinceMillis = clock.getActiveMillis();
      }
      if (!exhaustive && (!slotsRemain || skippedJobs.size() == MAX_SKIPPED_JOBS)) {
        break;
      }
      queue.skipJob(entry);
      skippedJobs.add(entry.job());
    }
    skippedJobs.forEach(queue::markChanged);
    queueCandidates.clear();
  }

  private boolean startNextAttempt(JobQueue.Entry entry, boolean firstInLine) {
    Job job = entry.job();
    if (!entry.isRunnable()
        && job.isOutputMissing()
        && queue.countWaitingReducers() + 1
            > MAX_WAITING_REDUCER_SLOT_FRACTION * workers.getSlotCount()) {
      job.blockedSinceMillis = clock.getActiveMillis();
      return false;
    }
    Placement placement =
        new Placement(requireNonNull(job.findRunnableStage()), workers, clock.getActiveMillis());
    Placement.Match match = placement.findIdleMatch();
    Preemptor.Preemption preemption =
        match == null ? preemptor.findPreemption(entry, placement) : null;
    if (preemption != null) {
      attempts.cancelAttempt(
          preemption.victim(),
          AttemptState.PREEMPTED,
          "The slot went to job " + job.ledger.getId());
      match = preemption.match();
    } else if (match == null && firstInLine) {
      match = findQueueMatch(placement);
    }
    if (match == null) {
      return false;
    }
    attempts.startAttempt(match.task(), match.worker());
    if (match.task().anchored && clock.getActiveMillis() < job.anchorExpiryMillis) {
      job.anchor = match.worker();
    }
    // In the last wave, one map's local start says nothing about the wait of the others.
    if (match.task().hosts.contains(match.worker().host)
        && job.maps.pending.size() >= workers.getSlotCount()) {
      job.localityWaitSinceMillis = -1;
    }
    // A job that has to preempt for its fair share, or to use suspect or cold workers, is still
    // blocked.
    if (match.worker().isHealthy()
        && !placement.isColdStart(match.worker())
        && (preemption == null || !preemption.forFairShare())) {
      job.blockedSinceMillis = clock.getActiveMillis();
    }
    return true;
  }

  /** Finds a busy worker at which a short map can wait behind a running map of the same job. */
  private Placement.@Nullable Match findQueueMatch(Placement placement) {
    Stage stage = placement.stage;
    if (stage.kind != TaskKind.MAP
        || stage.winners.getWinnerCount() == 0
        || stage.durations.getTypicalMillis() > MAX_QUEUED_MAP_MILLIS
        || stage.pending.size() <= workers.getSlotCount()) {
      return null;
    }
    while (!queueCandidates.isEmpty()) {
      Worker worker = queueCandidates.getFirst();
      Placement.Match match =
          hasQueueCapacity(worker, stage) ? placement.matchWorker(worker) : null;
      if (match != null) {
        return match;
      }
      queueCandidates.removeFirst();
    }
    return null;
  }

  private static boolean hasQueueCapacity(Worker worker, Stage stage) {
    if (!worker.isHealthy() || worker.hasFreeSlot()) {
      return false;
    }
    int capacity = worker.slotCount;
    for (Attempt attempt : worker.attempts.subList(0, worker.slotCount)) {
      capacity += attempt.task.stage.equals(stage) ? 1 : 0;
    }
    return worker.attempts.size() < capacity;
  }
}
