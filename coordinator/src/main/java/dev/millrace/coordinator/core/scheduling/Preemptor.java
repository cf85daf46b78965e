package dev.millrace.coordinator.core.scheduling;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.cluster.Attachable;
import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Assignment;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.JobWorker;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.graph.Task;
import dev.millrace.coordinator.core.graph.TaskGraph;
import dev.millrace.coordinator.core.recovery.WorkerRanking;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.Predicate;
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

  // The limit on the running repeated maps that displace their job's reducers at any cost.
  private static final double MAX_DISPLACED_SLOT_FRACTION = 0.25;
  private static final int MIN_DISPLACEMENT_LIMIT = 4;
  private static final long MAX_REFETCHED_BYTES_PER_SLOT = 32 << 20;

  /** Small jobs of its rank leave a task alone once it has been preempted this often. */
  private static final int MAX_PREEMPTIONS_FOR_SMALL_JOBS = 2;

  private static final Attachable.Key<Map<Task, Integer>> PREEMPTION_COUNTS =
      new Attachable.Key<>(HashMap::new);
  private static final Attachable.Key<StorageProbes> STORAGE_PROBES =
      new Attachable.Key<>(StorageProbes::new);

  private final JobQueue queue;
  private final Cluster cluster;
  private final TaskGraph graph;
  private final LogicalClock clock;

  /** The lowest rank first, and then the youngest, which loses the least work. */
  private final Comparator<Assignment> victimOrder =
      Comparator.comparingInt(this::getRank).thenComparingLong(victim -> -victim.getSequence());

  private long passStartSequence;

  Preemptor(JobQueue queue, Cluster cluster, TaskGraph graph, LogicalClock clock) {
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
    List<Assignment> running = graph.listAssignments(worker);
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
        && (canStartElsewhere(head)
            || head.listRunningMembers().getFirst().getTask().requiresOtherWorker())) {
      graph.cancelAssignment(head, AttemptState.CANCELLED, "It may start sooner elsewhere");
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
    Job job = entry.job();
    Predicate<Assignment> isDisplaceable = selectDisplaceableReducers(placement.getStage());
    boolean displacesReducers =
        !job.getFetchingReducers().isEmpty()
            && isDisplaceable.test(job.getFetchingReducers().getLast().getAssignment());
    if (!displacesReducers && !queue.hasAttemptsBelow(entry.demandRank()) && !isStarved(entry)) {
      return null;
    }
    Predicate<Assignment> isVictim =
        other ->
            other.getSequence() < passStartSequence
                && (other.getJob().equals(job)
                    ? displacesReducers && isDisplaceable.test(other)
                    : mayPreempt(entry, other));
    Function<Worker, Placement.@Nullable Match> probe =
        worker -> tryPreemptOn(worker, placement, isVictim);
    List<SequencedSet<Attempt>> candidates = new ArrayList<>(listCandidates(entry, isVictim));
    if (displacesReducers) {
      candidates.add(job.getFetchingReducers());
    }
    Placement.Match match =
        BoundedScan.findFirst(
            candidates,
            set ->
                BoundedScan.findFirst(set.reversed(), attempt -> probe.apply(attempt.getWorker())));
    if (match != null || candidates.isEmpty()) {
      return match;
    }
    // That search is bounded, so it can miss the only workers on which the next task may start.
    Task next = requireNonNull(placement.getStage().getPending().getAll().findFirst());
    if (next.requiresOtherWorker()) {
      for (Worker worker : cluster.getWorkers()) {
        match = acceptsWorker(next, worker) ? probe.apply(worker) : null;
        if (match != null) {
          return match;
        }
      }
    }
    return BoundedScan.findFirst(
        displacesReducers
            ? job.sampleWorkers()
            : next.getLocalHosts().stream().flatMap(host -> host.getWorkers().stream()).toList(),
        probe);
  }

  /** Lists sets of attempts, each in start order, whose youngest passes {@code isVictim}. */
  private List<SequencedSet<Attempt>> listCandidates(
      JobQueue.Entry entry, Predicate<Assignment> isVictim) {
    int starvedRank = entry.usesQuota() ? Integer.MAX_VALUE : entry.demandRank();
    int maxRank = isStarved(entry) ? starvedRank : entry.demandRank() - 1;
    return queue
        .streamHolders()
        .takeWhile(holder -> holder.getLowestHeldRank() <= maxRank)
        .filter(holder -> holder.waitingCount() > 0 || !isProtectedByQuota(holder, entry))
        .limit(MAX_SCANNED_JOBS)
        .map(JobQueue.Entry::job)
        .flatMap(
            job ->
                Stream.of(
                    job.getFetchingReducers(),
                    job.getMaps().getRunning(),
                    job.getReduces().getRunning()))
        .filter(set -> !set.isEmpty() && isVictim.test(set.getLast().getAssignment()))
        .sorted(Comparator.comparing(set -> set.getLast().getAssignment(), victimOrder))
        .limit(MAX_SCANNED_LISTS)
        .toList();
  }

  private Placement.@Nullable Match tryPreemptOn(
      Worker worker, Placement placement, Predicate<Assignment> isVictim) {
    Job job = placement.getStage().getJob();
    // Queued assignments count too, because the worker would give the freed slots to them.
    List<Assignment> running = graph.listAssignments(worker);
    int missingCount = countSlots(running) + job.countSlots(worker) - worker.getSlotCount();
    StorageProbes probes = job.getAttachment(STORAGE_PROBES);
    JobWorker jobWorker = job.findJobWorker(worker);
    boolean preemptsOtherJobs =
        probes.allowsPreemption(job, worker, clock.getActiveMillis())
            && (jobWorker == null || !jobWorker.isExcluded() || job.excludesAllWorkers(cluster));
    List<Assignment> victims =
        running.stream()
            .filter(other -> preemptsOtherJobs || other.getJob().equals(job))
            .filter(other -> other.getSlotCount() > 0 && isVictim.test(other))
            .sorted(victimOrder)
            .toList();
    // A map displaces its own reducer even if it then has to queue, or both could wait for ever.
    boolean isUseful =
        countSlots(victims) >= Math.max(1, missingCount)
            || victims.stream().anyMatch(victim -> victim.getJob().equals(job));
    Placement.Match match = isUseful ? placement.matchWorker(worker) : null;
    if (match != null && preemptsOtherJobs) {
      probes.recordPreemption(job, clock.getActiveMillis());
    }
    for (int index = 0; match != null && missingCount > 0 && index < victims.size(); index++) {
      missingCount -= victims.get(index).getSlotCount();
      for (Attempt member : victims.get(index).listRunningMembers()) {
        member.getJob().getAttachment(PREEMPTION_COUNTS).merge(member.getTask(), 1, Integer::sum);
      }
      graph.cancelAssignment(
          victims.get(index),
          AttemptState.PREEMPTED,
          "The slot went to job " + job.getLedger().getId());
    }
    return match;
  }

  /** Requires a {@code victim} of another job. */
  private boolean mayPreempt(JobQueue.Entry entry, Assignment victim) {
    JobQueue.Entry holder = requireNonNull(queue.findEntry(victim.getJob()));
    if (isProtectedByQuota(holder, entry) && !isWaitingForMaps(victim)) {
      return false;
    }
    return getRank(victim) < entry.demandRank()
        || (isStarved(entry) && exceedsShare(holder, victim, entry));
  }

  private boolean isProtectedByQuota(JobQueue.Entry holder, JobQueue.Entry entry) {
    return holder.usesQuota() && !entry.usesQuota() && queue.countFreeQuotaSlots() >= 0;
  }

  /** Returns whether {@code holder} has slots in {@code victim} that are due to {@code entry}. */
  private boolean exceedsShare(JobQueue.Entry holder, Assignment victim, JobQueue.Entry entry) {
    int neededCount = entry.job().countSlots(victim.getWorker());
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
    if (((entry.isFirstSmallJob() && !holder.job().isSmall()) || needsBusyWorker(entry.job()))
        && victim.listRunningMembers().stream()
            .allMatch(
                member ->
                    holder.job().getAttachment(PREEMPTION_COUNTS).getOrDefault(member.getTask(), 0)
                        < MAX_PREEMPTIONS_FOR_SMALL_JOBS)) {
      return true;
    }
    // The holder keeps at least as many slots as the other gets, so it cannot take them back.
    return holder.countSurplusSlots(entry)
        >= neededCount + Math.max(neededCount, victim.getSlotCount());
  }

  private static boolean needsBusyWorker(Job job) {
    Stage stage = job.findRunnableStage();
    Task next = stage == null ? null : stage.getPending().getAll().findFirst();
    return next != null && next.getWorkerChoice() == Task.WorkerChoice.OVERDUE;
  }

  private boolean isStarved(JobQueue.Entry entry) {
    return entry.isRunnable()
        && entry.state().slotWait().getElapsedMillis()
            >= (entry.job().isSmall() ? SMALL_JOB_TIMEOUT_MILLIS : FAIR_SHARE_TIMEOUT_MILLIS);
  }

  private boolean canStartElsewhere(Assignment queued) {
    Job job = queued.getJob();
    return (queued.getStage().isMap() && !job.getFetchingReducers().isEmpty())
        || cluster
                .getIdleWorkers()
                .scanHealthyWorkers(
                    idle ->
                        Placement.hasEnoughFreeSlots(job, idle)
                                && queued.listRunningMembers().stream()
                                    .allMatch(member -> acceptsWorker(member.getTask(), idle))
                            ? idle
                            : null)
            != null;
  }

  private boolean acceptsWorker(Task task, Worker worker) {
    return new WorkerRanking(task, cluster, clock.getActiveMillis()).acceptsWorker(worker);
  }

  private int getRank(Assignment assignment) {
    JobQueue.Entry holder = requireNonNull(queue.findEntry(assignment.getJob()));
    return holder.waitingCount() > 0 && assignment.isFetching()
        ? holder.waitingRank()
        : holder.getRank();
  }

  /**
   * Selects the reducers whose slots a map of their own job may take: any fetching one if the
   * shuffle is small or few repeated maps run, and otherwise only one that has fetched briefly. A
   * displaced group restarts as the youngest, so the older groups keep what they have fetched.
   */
  private Predicate<Assignment> selectDisplaceableReducers(Stage stage) {
    Job job = stage.getJob();
    if (!stage.isMap() || job.getFetchingReducers().isEmpty()) {
      return _ -> false;
    }
    int assignmentCount = stage.getAssignmentCount() + job.getReduces().getAssignmentCount();
    long repeatedMapCount =
        stage.getRunning().stream()
            .filter(map -> map.getReason() != AttemptReason.FIRST && !map.isStraggling())
            .count();
    long shuffleBytes = job.estimatePartitionBytes() * job.getReduces().getTaskCount();
    return shuffleBytes <= MAX_REFETCHED_BYTES_PER_SLOT * cluster.getHealthySlotCount()
            || repeatedMapCount
                < Math.max(MIN_DISPLACEMENT_LIMIT, MAX_DISPLACED_SLOT_FRACTION * assignmentCount)
        ? Assignment::isFetching
        : this::hasFetchedBriefly;
  }

  /** Returns whether {@code reducers} has been fetching for less time than a map takes. */
  private boolean hasFetchedBriefly(Assignment reducers) {
    long mapMillis = reducers.getJob().getMaps().getDurations().getTypicalMillis();
    return reducers.listRunningMembers().stream()
        .anyMatch(
            member ->
                member.isFetching()
                    && member.getProgress().getStepMillis(clock.getActiveMillis()) < mapMillis);
  }

  private static boolean isWaitingForMaps(Assignment assignment) {
    return assignment.getJob().countAwaitedMaps() > 0 && assignment.isFetching();
  }

  private static int countSlots(List<Assignment> assignments) {
    return assignments.stream().mapToInt(Assignment::getSlotCount).sum();
  }
}
