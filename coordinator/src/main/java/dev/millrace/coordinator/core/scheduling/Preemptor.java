package dev.millrace.coordinator.core.scheduling;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Assignment;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.recovery.BackupPolicy;
import dev.millrace.coordinator.core.shuffle.MapOutputReplica;
import dev.millrace.coordinator.core.shuffle.MapOutputTracker;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cancels assignments to give their slots to other work. Nothing else does that.
 *
 * <p>An assignment is never preempted in the pass that started it. Tasks therefore return to the
 * queue at most once in a pass, which bounds the pass whatever the rules are.
 */
final class Preemptor {
  private static final int MAX_SCANNED_JOBS = 32;
  private static final int MAX_SCANNED_LISTS = 8;
  private static final long SMALL_JOB_TIMEOUT_MILLIS = 30;
  private static final long FAIR_SHARE_TIMEOUT_MILLIS = 5_000;
  private static final long QUEUE_TIMEOUT_MILLIS = 5_000;
  private static final double MAX_DISPLACED_SLOT_FRACTION = 0.25;
  private static final int MIN_DISPLACEMENT_LIMIT = 4;

  private final JobQueue queue;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final MapOutputTracker outputs;
  private final LogicalClock clock;

  /** The lowest rank first, and then the youngest, which loses the least work. */
  private final Comparator<Assignment> victimOrder =
      Comparator.comparingInt(this::getRank).thenComparingLong(victim -> -victim.getSequence());

  private long passStartSequence;

  Preemptor(
      JobQueue queue,
      Cluster cluster,
      TaskGraph graph,
      MapOutputTracker outputs,
      LogicalClock clock) {
    this.outputs = outputs;
    this.cluster = cluster;
    this.graph = graph;
    this.queue = queue;
    this.clock = clock;
  }

  void onPassStarted() {
    passStartSequence = graph.getNextAssignmentSequence();
  }

  /**
   * Unblocks the queue of {@code worker}. A head that has waited long for several slots moves to
   * another worker. If a map is queued and the head needs the slots of reducers that wait for maps,
   * the lowest in rank of the head and those reducers is cancelled.
   */
  void checkWorkerQueue(Worker worker) {
    List<Assignment> running = listRunning(worker);
    Assignment head = running.stream().filter(Assignment::isQueued).findFirst().orElse(null);
    if (head == null) {
      return;
    }
    List<Assignment> blocked =
        running.stream()
            .filter(other -> other.equals(head) || (!other.isQueued() && isWaitingForMaps(other)))
            .toList();
    if (head.getSlotCount() > 1
        && clock.getActiveMillis() - head.getStartMillis() > QUEUE_TIMEOUT_MILLIS
        && canStartElsewhere(head)) {
      graph.cancelAssignment(head, AttemptState.CANCELLED, "Another worker has slots for it");
    } else if (countSlots(blocked) > worker.getSlotCount()
        && running.stream().anyMatch(other -> other.isQueued() && other.getStage().isMap())) {
      queue.updateEntries();
      graph.cancelAssignment(
          Collections.min(blocked, victimOrder),
          AttemptState.PREEMPTED,
          "A map was queued behind reducers that wait for maps");
    }
  }

  /**
   * Frees all slots that one task of {@code entry} needs and returns that match, or returns null.
   */
  Placement.@Nullable Match tryPreempt(JobQueue.Entry entry, Placement placement) {
    if (!queue.hasAttemptsBelow(entry.demandRank())
        && !isStarved(entry)
        && !mayDisplaceReducers(entry.job())) {
      return null;
    }
    Function<Worker, Placement.@Nullable Match> workerProbe =
        worker -> tryPreemptOn(worker, entry, placement);
    Function<Attempt, Placement.@Nullable Match> probe =
        attempt -> workerProbe.apply(attempt.getWorker());
    Placement.Match match =
        BoundedScan.findFirst(
            listCandidates(entry), attempts -> BoundedScan.findFirst(attempts.reversed(), probe));
    if (match == null) {
      // The search by age can miss the hosts that store the next map's input.
      Task next = requireNonNull(placement.getStage().getPending().getAll().findFirst());
      match =
          BoundedScan.findFirst(
              next.getLocalHosts(), host -> BoundedScan.findFirst(host.getWorkers(), workerProbe));
    }
    if (match != null || !mayDisplaceReducers(entry.job())) {
      return match;
    }
    match = BoundedScan.findFirst(entry.job().getFetchingReducers().reversed(), probe);
    // This search reaches each of the job's reducers in time, so a lost map always runs.
    return match != null ? match : entry.job().scanFetchingReducers(probe);
  }

  /** Lists sets of attempts, each in start order, whose youngest {@code entry} may preempt. */
  private List<SequencedSet<Attempt>> listCandidates(JobQueue.Entry entry) {
    return queue
        .streamHolders()
        .limit(MAX_SCANNED_JOBS)
        .takeWhile(holder -> holder.getLowestHeldRank() < entry.demandRank() || isStarved(entry))
        .map(JobQueue.Entry::job)
        .flatMap(
            job ->
                Stream.of(
                    job.getFetchingReducers(),
                    job.getMaps().getRunning(),
                    job.getReduces().getRunning()))
        .filter(set -> !set.isEmpty() && mayPreempt(entry, set.getLast().getAssignment()))
        .sorted(Comparator.comparing(set -> set.getLast().getAssignment(), victimOrder))
        .limit(MAX_SCANNED_LISTS)
        .toList();
  }

  private Placement.@Nullable Match tryPreemptOn(
      Worker worker, JobQueue.Entry entry, Placement placement) {
    // Queued assignments count too, because the worker would give the freed slots to them.
    List<Assignment> running = listRunning(worker);
    int missingCount =
        countSlots(running)
            + worker.countSlots(entry.job().getLedger().getRequest())
            - worker.getSlotCount();
    List<Assignment> candidates =
        running.stream().filter(other -> mayPreempt(entry, other)).sorted(victimOrder).toList();
    Placement.Match match = candidates.isEmpty() ? null : placement.matchWorker(worker);
    if (match == null) {
      return null;
    }
    boolean isSpeculative = isSpeculative(match.task());
    if (isSpeculative) {
      candidates = candidates.stream().filter(other -> yieldsToSpeculation(other, entry)).toList();
    }
    // A map displaces its own reducer even if it then has to queue, or both could wait for ever.
    if (countSlots(candidates) < missingCount
        && candidates.stream().noneMatch(other -> other.getJob().equals(entry.job()))) {
      return null;
    }
    String message = "The slot went to job " + entry.job().getLedger().getId();
    for (int index = 0; missingCount > 0 && index < candidates.size(); index++) {
      Assignment victim = candidates.get(index);
      missingCount -= victim.getSlotCount();
      graph.cancelAssignment(victim, AttemptState.PREEMPTED, message);
      if (isSpeculative && victim.getJob().equals(entry.job())) {
        entry.state().countDisplacedReducer();
      }
    }
    return match;
  }

  /**
   * Speculative work preempts only lower priorities, and a fixed number of its job's reducers,
   * which could otherwise hold all slots while they wait for one slow worker.
   */
  private boolean yieldsToSpeculation(Assignment victim, JobQueue.Entry entry) {
    if (!victim.getJob().equals(entry.job())) {
      return victim.getJob().getLedger().getPriority() < entry.job().getLedger().getPriority();
    }
    return !cluster.areDisksSaturated()
        && entry.state().getDisplacedReducerCount()
            < Math.max(
                MIN_DISPLACEMENT_LIMIT, MAX_DISPLACED_SLOT_FRACTION * cluster.getSlotCount());
  }

  /** Returns whether the next attempt of {@code task} only races a process that still responds. */
  private boolean isSpeculative(Task task) {
    if (task.getNextReason() == AttemptReason.BACKUP) {
      return task.getRunning().stream()
          .anyMatch(
              attempt ->
                  !attempt.getWorker().isSilent()
                      && attempt.getProgress().getSilentMillis()
                          < BackupPolicy.FROZEN_EXECUTOR_MILLIS);
    }
    MapOutputReplica output = task.getStage().feedsReducers() ? outputs.findOutput(task) : null;
    return output != null
        && task.getNextReason() == AttemptReason.SLOW_SOURCE
        && !output.getWorker().isSilent();
  }

  private boolean mayPreempt(JobQueue.Entry entry, Assignment victim) {
    JobQueue.Entry holder = requireNonNull(queue.findEntry(victim.getJob()));
    if (victim.getSequence() >= passStartSequence) {
      return false;
    }
    if (holder.job().equals(entry.job())) {
      return victim.isFetching() && mayDisplaceReducers(entry.job());
    }
    boolean isInQuota = holder.usesQuota() && queue.countFreeQuotaSlots() >= 0;
    // A job whose attempts fail on storage would only waste the slots that it takes.
    if (entry.job().isStorageUnavailable()
        || (isInQuota && !entry.usesQuota() && !isWaitingForMaps(victim))) {
      return false;
    }
    return getRank(victim) < entry.demandRank()
        || (isStarved(entry) && exceedsShare(holder, victim, entry));
  }

  /** Returns whether {@code holder} has slots in {@code victim} that are due to {@code entry}. */
  private boolean exceedsShare(JobQueue.Entry holder, Assignment victim, JobQueue.Entry entry) {
    int neededCount = victim.getWorker().countSlots(entry.job().getLedger().getRequest());
    // In a stage's last wave, each restart would delay the end of the job.
    if (entry.usesQuota()
        && !holder.usesQuota()
        && queue.countFreeQuotaSlots() >= neededCount
        && (isWaitingForMaps(victim) || !victim.getStage().getPending().isEmpty())) {
      return true;
    }
    if (holder.getRank() != entry.getRank()) {
      return false;
    }
    if (entry.isFirstSmallJob() && !holder.job().isSmall()) {
      return true;
    }
    // The holder keeps at least as many slots as the other gets, so it cannot take them back.
    return holder.countSurplusSlots(entry)
        >= neededCount + Math.max(neededCount, victim.getSlotCount());
  }

  private boolean isStarved(JobQueue.Entry entry) {
    return entry.isRunnable()
        && entry.state().getBlockedMillis(clock.getActiveMillis())
            >= (entry.job().isSmall() ? SMALL_JOB_TIMEOUT_MILLIS : FAIR_SHARE_TIMEOUT_MILLIS);
  }

  private boolean canStartElsewhere(Assignment queued) {
    Job job = queued.getJob();
    return (queued.getStage().isMap() && !job.getFetchingReducers().isEmpty())
        || cluster
                .getIdleWorkers()
                .scanHealthyWorkers(idle -> Placement.hasEnoughFreeSlots(job, idle) ? idle : null)
            != null;
  }

  private List<Assignment> listRunning(Worker worker) {
    return graph.listAssignments(worker).stream().filter(Assignment::isRunning).toList();
  }

  private int getRank(Assignment assignment) {
    JobQueue.Entry holder = requireNonNull(queue.findEntry(assignment.getJob()));
    return holder.waitingCount() > 0 && assignment.isFetching()
        ? holder.waitingRank()
        : holder.getRank();
  }

  private static boolean mayDisplaceReducers(Job job) {
    return job.getMaps().equals(job.findRunnableStage()) && !job.getFetchingReducers().isEmpty();
  }

  private static boolean isWaitingForMaps(Assignment assignment) {
    return assignment.getJob().countAwaitedMaps() > 0 && assignment.isFetching();
  }

  private static int countSlots(List<Assignment> assignments) {
    return assignments.stream().mapToInt(Assignment::getSlotCount).sum();
  }
}
