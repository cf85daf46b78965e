package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.graph.GraphListener;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders jobs for free slots, and for giving slots up.
 *
 * <p>Express jobs, which are small and started recently, go first at any priority while they hold
 * less than their quota of the slots. Other work is ordered by rank, then with each user's first
 * small job ahead, then by the slots that its user holds at that priority, then by the slots that
 * its job holds. Runnable tasks rank by their job's priority. Reducers that would have to wait for
 * maps rank just below that, and below everything once they have waited for long.
 */
public final class JobQueue implements GraphListener {
  /** The rank of a job that needs no slot, or that has no waiting reducer. */
  static final int NO_RANK = -1;

  private static final int LOWEST_RANK = 0;
  private static final long WAITING_REDUCER_RANK_MILLIS = 15_000;

  /** Among jobs with equal slots, this much input counts as submitting one millisecond later. */
  private static final long INPUT_BYTES_PER_MILLI = 100_000;

  private static final int EXPRESS_QUOTA_PERCENT = 10;

  /** A small job that runs longer than this is slow for its size, and loses the express quota. */
  private static final long EXPRESS_DURATION_MILLIS = 10_000;

  /** The sort keys of a job, frozen while it is in the ordered sets. */
  record Entry(
      Job job,
      QueuedJob state,
      Share share,
      boolean express,
      int slotCount,
      int demandRank,
      int waitingCount,
      int waitingRank,
      long order) {
    /** Returns whether the job needs a slot for work that can make progress at once. */
    boolean isRunnable() {
      return demandRank == toRank(share.key.priority());
    }
  }

  /** Each of the jobs' priorities has two here, and the higher is for urgent jobs. */
  private record ShareKey(int priority, String user) {}

  /** One user's jobs at one priority. */
  static final class Share {
    private final ShareKey key;
    private final NavigableSet<Entry> runnable = new TreeSet<>(BY_SLOTS);
    private final NavigableSet<Entry> holders = new TreeSet<>(BY_SLOTS.reversed());
    private final NavigableSet<Entry> runnableExpress = new TreeSet<>(BY_SIZE);
    private int slotCount;
    private int smallJobSlotCount;
    private int jobCount;

    private Share(ShareKey key) {
      this.key = key;
    }

    /** One small job of each user goes first, so a flood of small jobs gains only one slot. */
    private boolean hasUnservedSmallJob() {
      return smallJobSlotCount == 0 && runnable.first().job().isSmall();
    }
  }

  private static final Comparator<Entry> BY_ORDER =
      Comparator.comparingLong(Entry::order).thenComparingLong(entry -> entry.job().getSequence());
  private static final Comparator<Entry> BY_SIZE =
      Comparator.<Entry>comparingLong(entry -> entry.job().getLedger().getPlannedInputBytes())
          .thenComparing(BY_ORDER);
  private static final Comparator<Entry> BY_SLOTS =
      Comparator.comparingInt(Entry::slotCount)
          .thenComparing(entry -> !entry.job().isSmall())
          .thenComparing(BY_ORDER);

  private final LogicalClock clock;
  private final Cluster cluster;
  private final Map<Job, Entry> entries = new HashMap<>();
  private final Map<Job, QueuedJob> states = new LinkedHashMap<>();
  private final Map<ShareKey, Share> shares = new HashMap<>();
  private final SequencedSet<Job> changedJobs = new LinkedHashSet<>();
  private final NavigableSet<Share> runnableShares =
      new TreeSet<>(
          Comparator.<Share>comparingInt(share -> -share.key.priority())
              .thenComparing(share -> !share.hasUnservedSmallJob())
              .thenComparingInt(share -> share.slotCount)
              .thenComparing(share -> share.runnable.first(), BY_ORDER));
  private final NavigableSet<Share> holderShares =
      new TreeSet<>(
          Comparator.<Share>comparingInt(share -> share.key.priority())
              .thenComparingInt(share -> -share.slotCount)
              .thenComparing(share -> share.key.user()));
  private final NavigableSet<Entry> earlyReducerDemand =
      new TreeSet<>(
          Comparator.<Entry>comparingInt(entry -> -entry.demandRank()).thenComparing(BY_SLOTS));
  private final NavigableSet<Entry> waitingReducerHolders =
      new TreeSet<>(Comparator.comparingInt(Entry::waitingRank).thenComparing(BY_SLOTS.reversed()));

  private final NavigableSet<Share> expressShares =
      new TreeSet<>(
          Comparator.<Share>comparingInt(share -> -share.key.priority())
              .thenComparingInt(share -> share.smallJobSlotCount)
              .thenComparing(share -> share.runnableExpress.first(), BY_SIZE));
  private int waitingReducerCount;
  private int expressSlotCount;

  public JobQueue(LogicalClock clock, Cluster cluster) {
    this.cluster = cluster;
    this.clock = clock;
  }

  /** Notes that a job's sort keys may have changed. They are recomputed before the next look-up. */
  @Override
  public void onJobChanged(Job job) {
    changedJobs.add(job);
  }

  public void removeJob(Job job) {
    states.remove(job);
    changedJobs.remove(job);
    removeEntry(job);
  }

  /** Marks the jobs whose position in the queue depends on the time as changed. */
  public void refreshTimedRanks() {
    states.forEach(
        (job, state) -> {
          if (state.hasWaitingReducers() || (isExpress(job) && job.countRunningAttempts() > 0)) {
            onJobChanged(job);
          }
        });
  }

  public boolean isUrgent(Job job) {
    return getState(job).isUrgent();
  }

  /** Moves a job before the others of its priority, or back among them. */
  public void setUrgent(Job job, boolean isUrgent) {
    if (isUrgent != isUrgent(job)) {
      getState(job).setUrgent(isUrgent);
      onJobChanged(job);
    }
  }

  @Nullable Entry findEntry(Job job) {
    return entries.get(job);
  }

  int getJobCount() {
    return entries.size();
  }

  QueuedJob getState(Job job) {
    return states.computeIfAbsent(job, _ -> new QueuedJob());
  }

  /** Returns the job that is next in line for a slot. */
  @Nullable Entry findFirst() {
    while (!changedJobs.isEmpty()) {
      updateEntry(changedJobs.removeFirst());
    }
    if (!expressShares.isEmpty() && expressSlotCount < getExpressQuota()) {
      return expressShares.first().runnableExpress.first();
    }
    Entry runnable = runnableShares.isEmpty() ? null : runnableShares.first().runnable.first();
    Entry early = earlyReducerDemand.isEmpty() ? null : earlyReducerDemand.first();
    return runnable == null || (early != null && early.demandRank() > runnable.demandRank())
        ? early
        : runnable;
  }

  /** Hides a job's demand until it is next marked as changed. */
  void skipJob(Entry entry) {
    earlyReducerDemand.remove(entry);
    updateShare(
        entry.share(),
        () -> {
          entry.share().runnable.remove(entry);
          entry.share().runnableExpress.remove(entry);
        });
  }

  /**
   * Returns whether the express quota keeps {@code preemptingJob} from preempting {@code holder}.
   */
  boolean isProtected(Job holder, Job preemptingJob) {
    return isExpress(holder) && !isExpress(preemptingJob) && expressSlotCount <= getExpressQuota();
  }

  /** Lists the jobs from which {@code preemptingJob} may take a slot of the express quota. */
  List<Job> listExpressVictims(Entry preemptingJob, int limit) {
    return preemptingJob.express() && expressSlotCount < getExpressQuota()
        ? streamHolders(Integer.MAX_VALUE).filter(job -> !isExpress(job)).limit(limit).toList()
        : List.of();
  }

  /** Returns the number of reducers in the cluster that wait for maps. */
  int countWaitingReducers() {
    return waitingReducerCount;
  }

  /** Returns whether any attempt ranks below {@code rank}. */
  boolean hasAttemptsBelow(int rank) {
    return (!holderShares.isEmpty() && toRank(holderShares.first().key.priority()) < rank)
        || (!waitingReducerHolders.isEmpty() && waitingReducerHolders.first().waitingRank() < rank);
  }

  /** Lists jobs whose waiting reducers rank below {@code rank}, lowest first. */
  List<Job> listWaitingJobsBelow(int rank, int limit) {
    return waitingReducerHolders.stream()
        .takeWhile(entry -> entry.waitingRank() < rank)
        .limit(limit)
        .map(Entry::job)
        .toList();
  }

  /**
   * Lists jobs with slots that rank below {@code rank}: lowest priority, then most slots, first.
   */
  List<Job> listJobsBelow(int rank, Job preemptingJob, int limit) {
    return streamHolders(rank)
        .filter(job -> !isProtected(job, preemptingJob))
        .limit(limit)
        .toList();
  }

  /**
   * Returns a job of the same priority whose user, or else which itself, would still hold more than
   * twice as many slots as {@code preemptingJob} after giving up one.
   */
  @Nullable Job findJobAboveFairShare(Entry preemptingJob) {
    Share own = preemptingJob.share();
    Share largest = holderShares.isEmpty() ? own : holderShares.first();
    if (largest.key.priority() == own.key.priority() && largest.slotCount > 2 * own.slotCount + 1) {
      return largest.holders.first().job();
    }
    return !own.holders.isEmpty()
            && own.holders.first().slotCount() > 2 * preemptingJob.slotCount() + 1
        ? own.holders.first().job()
        : null;
  }

  /**
   * Returns a large job of the same priority, if {@code preemptingJob} is its user's first small
   * job.
   */
  @Nullable Job findLargeJob(Entry preemptingJob, int limit) {
    Share own = preemptingJob.share();
    if (!preemptingJob.job().isSmall() || own.smallJobSlotCount > 0) {
      return null;
    }
    return holderShares.stream()
        .takeWhile(share -> share.key.priority() <= own.key.priority())
        .limit(limit)
        .map(share -> share.holders.first().job())
        .filter(job -> !job.isSmall())
        .findFirst()
        .orElse(null);
  }

  private Stream<Job> streamHolders(int rankLimit) {
    return holderShares.stream()
        .takeWhile(share -> toRank(share.key.priority()) < rankLimit)
        .flatMap(share -> share.holders.stream())
        .map(Entry::job);
  }

  private int getExpressQuota() {
    return cluster.getSlotCount() * EXPRESS_QUOTA_PERCENT / 100;
  }

  private boolean isExpress(Job job) {
    Entry entry = entries.get(job);
    return entry != null && entry.express();
  }

  private void updateEntry(Job job) {
    Entry previous = removeEntry(job);
    QueuedJob state = getState(job);
    long ageMillis = state.updateAge(job.countRunningAttempts() > 0, clock.getActiveMillis());
    JobLedger ledger = job.getLedger();
    Stage stage = job.findRunnableStage();
    int priority = 2 * ledger.getPriority() + (state.isUrgent() ? 1 : 0);
    int rank = toRank(priority);
    boolean earlyDemand = job.getReduces().equals(stage) && job.countAwaitedMaps() > 0;
    int waitingCount = job.countAwaitedMaps() > 0 ? job.getFetchingReducers().size() : 0;
    int earlyRank = computeEarlyRank(state, rank, earlyDemand || waitingCount > 0);
    int stageRank = earlyDemand ? earlyRank : rank;
    if (previous == null || previous.demandRank() == NO_RANK) {
      state.restartBlockedTimer(clock.getActiveMillis());
      state.endLocalityWait();
    }
    Share share =
        shares.computeIfAbsent(new ShareKey(priority, ledger.getRequest().getUser()), Share::new);
    addEntry(
        new Entry(
            job,
            state,
            share,
            job.isSmall() && ageMillis < EXPRESS_DURATION_MILLIS,
            job.getHeldSlotCount(),
            stage == null ? NO_RANK : stageRank,
            waitingCount,
            earlyRank,
            ledger.getSubmission().getSubmitEpochMillis()
                + ledger.getPlannedInputBytes() / INPUT_BYTES_PER_MILLI));
  }

  private int computeEarlyRank(QueuedJob state, int rank, boolean isWaiting) {
    long waitedMillis = state.updateReducerWait(isWaiting, clock.getActiveMillis());
    if (!isWaiting) {
      return NO_RANK;
    }
    return waitedMillis < WAITING_REDUCER_RANK_MILLIS ? rank - 1 : LOWEST_RANK;
  }

  private void addEntry(Entry entry) {
    entries.put(entry.job(), entry);
    Share share = entry.share();
    share.jobCount++;
    expressSlotCount += entry.express() ? entry.slotCount() : 0;
    updateShare(
        share,
        () -> {
          share.slotCount += entry.slotCount();
          share.smallJobSlotCount += entry.job().isSmall() ? entry.slotCount() : 0;
          if (entry.slotCount() > 0) {
            share.holders.add(entry);
          }
          if (entry.isRunnable()) {
            share.runnable.add(entry);
            if (entry.express()) {
              share.runnableExpress.add(entry);
            }
          }
        });
    if (entry.demandRank() != NO_RANK && !entry.isRunnable()) {
      earlyReducerDemand.add(entry);
    }
    if (entry.waitingCount() > 0) {
      waitingReducerHolders.add(entry);
      waitingReducerCount += entry.waitingCount();
    }
  }

  private @Nullable Entry removeEntry(Job job) {
    Entry entry = entries.remove(job);
    if (entry == null) {
      return null;
    }
    Share share = entry.share();
    updateShare(
        share,
        () -> {
          share.slotCount -= entry.slotCount();
          share.smallJobSlotCount -= job.isSmall() ? entry.slotCount() : 0;
          share.holders.remove(entry);
          share.runnable.remove(entry);
          share.runnableExpress.remove(entry);
        });
    expressSlotCount -= entry.express() ? entry.slotCount() : 0;
    if (--share.jobCount == 0) {
      shares.remove(share.key);
    }
    earlyReducerDemand.remove(entry);
    waitingReducerHolders.remove(entry);
    waitingReducerCount -= entry.waitingCount();
    return entry;
  }

  /** Takes a share out of the ordered sets while {@code change} modifies its sort keys. */
  private void updateShare(Share share, Runnable change) {
    holderShares.remove(share);
    if (!share.runnable.isEmpty()) {
      runnableShares.remove(share);
    }
    if (!share.runnableExpress.isEmpty()) {
      expressShares.remove(share);
    }
    change.run();
    if (!share.runnableExpress.isEmpty()) {
      expressShares.add(share);
    }
    if (!share.holders.isEmpty()) {
      holderShares.add(share);
    }
    if (!share.runnable.isEmpty()) {
      runnableShares.add(share);
    }
  }

  private static int toRank(int priority) {
    return 2 * (priority + 1);
  }
}
