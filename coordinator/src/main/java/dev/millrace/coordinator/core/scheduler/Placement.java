package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.protocol.message.ShuffleSource;
import dev.millrace.protocol.message.TaskKind;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Matches one stage's pending tasks with workers at one instant.
 *
 * <p>Locality, healthy workers and the avoidance of earlier failures are preferences. Each is given
 * up after the job has been blocked for some time, so none can stop a job.
 */
final class Placement {
  /** A task and the worker on which it may start. */
  record Match(Task task, Worker worker) {}

  private static final int MAX_SCANNED_TASKS = 16;

  /** A busy 1 Gbit/s link, which prices a remote read against waiting for a local slot. */
  private static final long REMOTE_READ_BYTES_PER_MILLI = 30_000;

  private static final long MAX_LOCALITY_WAIT_MILLIS = 30_000;
  private static final double LAST_WAVE_WAIT_DURATIONS = 1.5;
  private static final long MIN_HEALTHY_WORKER_WAIT_MILLIS = 1_000;
  private static final long MIN_PREFERRED_WORKER_WAIT_MILLIS = 5_000;
  private static final int PREFERENCE_WAIT_TASK_DURATIONS = 3;

  /** A suspect worker gets a task only while a backup of it would not delay the job. */
  private static final int PROBE_BACKLOG_WAVES = 2;

  private static final long PROBE_BACKLOG_MILLIS = 3_000;
  private static final int FAILURES_BEFORE_SPARE = 3;

  /** The time that a new executor may need to load and compile the code of a stage. */
  private static final long COLD_START_MILLIS = 5_000;

  final Stage stage;
  private final Job job;
  private final WorkerPool workers;
  private final long nowMillis;
  private final boolean allowRemote;
  private final boolean allowSuspects;
  private final boolean allowProbe;
  private final boolean allowExcess;
  private final boolean allowAvoided;
  private final boolean allowCold;

  Placement(Stage stage, WorkerPool workers, long nowMillis) {
    this.stage = stage;
    this.job = stage.job;
    this.workers = workers;
    this.nowMillis = nowMillis;
    long blockedMillis = nowMillis - job.blockedSinceMillis;
    long preferenceMillis =
        PREFERENCE_WAIT_TASK_DURATIONS
            * Math.max(stage.durations.getTypicalMillis(), job.maps.durations.getTypicalMillis());
    allowSuspects =
        workers.getHealthyCount() == 0
            || blockedMillis > Math.max(MIN_HEALTHY_WORKER_WAIT_MILLIS, preferenceMillis);
    allowAvoided = blockedMillis > Math.max(MIN_PREFERRED_WORKER_WAIT_MILLIS, preferenceMillis);
    long backlogMillis =
        stage.durations.getTypicalMillis()
            * Math.ceilDiv(stage.pending.size(), Math.max(1, workers.getSlotCount()));
    allowProbe =
        stage.pending.size() > PROBE_BACKLOG_WAVES * workers.getSlotCount()
            && backlogMillis > PROBE_BACKLOG_MILLIS;
    allowCold = blockedMillis > MIN_HEALTHY_WORKER_WAIT_MILLIS || backlogMillis > COLD_START_MILLIS;
    allowExcess = hasExcessReducers();
    allowRemote = isRemoteReadFaster();
  }

  /** Returns a match on a worker with a free slot: a local one, a warm one, or any. */
  @Nullable Match findIdleMatch() {
    Match match = job.anchor != null && job.anchor.hasFreeSlot() ? matchWorker(job.anchor) : null;
    if (match == null && !stage.pending.withoutLocalWorker.isEmpty()) {
      match = BoundedScan.findRotating(workers.idleSuspects, this::matchLastReplica);
    }
    if (match == null && !workers.idle.getHosts().isEmpty()) {
      match = findLocalMatch();
      if (match == null && (allowRemote || !stage.pending.withoutLocalWorker.isEmpty())) {
        match = findWarmMatch();
        if (match == null) {
          match = BoundedScan.findRotating(workers.idle.getHosts(), this::matchIdleHost);
        }
      }
    }
    if (match == null && (allowSuspects || allowProbe || allowExcess)) {
      match = BoundedScan.findRotating(workers.idleSuspects, this::matchWorker);
    }
    Match spare =
        needsSpare(match) ? BoundedScan.findRotating(workers.idleSpares, this::matchWorker) : null;
    return spare != null ? spare : match;
  }

  /** Returns whether a spare may be the only kind of worker that can run the job. */
  private boolean needsSpare(@Nullable Match match) {
    if (match == null) {
      return job.unsharedWorkerCount > 0;
    }
    Participant participant = job.participants.get(match.worker());
    return job.infrastructureFailure != null
        && participant != null
        && participant.consecutiveFailureCount >= FAILURES_BEFORE_SPARE
        && stage.running.size() < workers.getSlotCount();
  }

  /** Returns the best pending task for a worker, whether or not it has a free slot. */
  @Nullable Match matchWorker(Worker worker) {
    if (worker.problem == Worker.Problem.SLOW_SHUFFLE
        ? !canRunJob(worker)
        : !isWorkerAllowed(worker)) {
      return null;
    }
    Task task =
        hasFewRemoteTasks() ? findAllowedTask(stage.pending.withoutLocalWorker, worker) : null;
    if (task == null) {
      task = findAllowedTask(stage.pending.byHost.getElements(worker.host), worker);
    }
    if (task == null) {
      task = findAllowedTask(stage.pending.withoutLocalWorker, worker);
    }
    if (task == null && allowRemote) {
      task = findAllowedTask(stage.pending.all, worker);
    }
    return task == null ? null : new Match(task, worker);
  }

  /**
   * Returns whether a worker started after the job's first result, and has finished no task of this
   * stage.
   */
  boolean isColdStart(Worker worker) {
    if (!job.isLateStarter(worker)) {
      return false;
    }
    Participant participant = job.participants.get(worker);
    return participant == null
        || (stage.kind == TaskKind.MAP
                ? participant.finishedMapCount
                : participant.finishedReduceCount)
            == 0;
  }

  /** The few maps that can only be read from unhealthy hosts are the slowest, so they go first. */
  private boolean hasFewRemoteTasks() {
    SequencedSet<Task> tasks = stage.pending.withoutLocalWorker;
    return !tasks.isEmpty()
        && tasks.size() <= workers.getSlotCount() / 4
        && Collections.disjoint(workers.hosts.healthyWorkers.getHosts(), tasks.getFirst().hosts);
  }

  /**
   * Returns whether the healthy slots cannot hold the first wave of reducers. A slow disk or link
   * may not hinder a reducer, and if it does, the backup starts no later than a second wave.
   */
  private boolean hasExcessReducers() {
    long healthySlotCount =
        (long) workers.getSlotCount()
            * workers.getHealthyCount()
            / Math.max(1, workers.getHealthyCount() + workers.getSuspectCount());
    return stage.kind == TaskKind.REDUCE
        && job.hasBackupsEnabled()
        && stage.winners.getWinnerCount() == 0
        && stage.tasks.size() > healthySlotCount;
  }

  /** Compares the cost of a remote read with the past and the expected wait for a local slot. */
  private boolean isRemoteReadFaster() {
    long typicalMillis = stage.durations.getTypicalMillis();
    long penaltyMillis =
        Math.min(
            stage.pending.all.getFirst().inputBytes / REMOTE_READ_BYTES_PER_MILLI,
            MAX_LOCALITY_WAIT_MILLIS);
    if (stage.remoteMillis.isFull()) {
      penaltyMillis =
          Math.clamp(
              (long) stage.remoteMillis.getUpperQuantile() - (long) stage.localMillis.getMedian(),
              0,
              penaltyMillis);
    }
    long localSlotCount =
        (long) stage.pending.byHost.getHosts().size()
            * workers.getSlotCount()
            / Math.max(1, workers.hosts.healthyWorkers.getHosts().size());

    // In the last wave, the wait for a local slot is a whole task or more.
    if (stage.pending.size() < workers.getSlotCount()
        && penaltyMillis < LAST_WAVE_WAIT_DURATIONS * (double) typicalMillis) {
      return true;
    }
    long waitedMillis =
        job.localityWaitSinceMillis < 0
            ? 0
            : nowMillis
                - Math.max(job.localityWaitSinceMillis, stage.pending.all.getLast().queuedMillis);
    // Until a duration is known, the local maps take at least as long as the job has waited.
    long backlogMillis =
        (typicalMillis > 0 ? typicalMillis : waitedMillis)
            * stage.pending.size()
            / Math.max(1, localSlotCount);
    return waitedMillis >= penaltyMillis || backlogMillis > penaltyMillis + typicalMillis;
  }

  private @Nullable Match matchLastReplica(Worker worker) {
    Match match = matchWorker(worker);
    return match != null && isInputBehindSlowLink(match.task(), worker) ? match : null;
  }

  private @Nullable Match findLocalMatch() {
    SequencedSet<String> inputHosts = stage.pending.byHost.getHosts();
    SequencedSet<String> idleHosts = workers.idle.getHosts();
    return BoundedScan.findRotating(
        inputHosts.size() < idleHosts.size() ? inputHosts : idleHosts,
        host -> inputHosts.contains(host) ? matchIdleHost(host) : null);
  }

  private @Nullable Match matchIdleHost(String host) {
    return BoundedScan.findRotating(workers.idle.getElements(host), this::matchWorker);
  }

  private @Nullable Match findWarmMatch() {
    while (!job.warmWorkers.isEmpty()) {
      Worker worker = job.warmWorkers.removeFirst();
      Match match = worker.isHealthy() && worker.hasFreeSlot() ? matchWorker(worker) : null;
      if (match != null) {
        return match;
      }
    }
    return null;
  }

  private boolean canRunJob(Worker worker) {
    Participant participant = job.participants.get(worker);
    return worker.isUsable()
        && (participant == null
            || (!participant.pathsNotShared && participant.backoffUntilMillis <= nowMillis));
  }

  private boolean isWorkerAllowed(Worker worker) {
    if (!canRunJob(worker)
        || (!allowCold && isColdStart(worker))
        || (job.hasLocalInput && workers.hosts.isReservedForStartUp(worker.host))) {
      return false;
    }
    boolean probed =
        allowProbe
            && (worker.problem == Worker.Problem.SLOW || worker.problem == Worker.Problem.FAULTY);
    return worker.problem == null
        || allowSuspects
        || probed
        || (allowExcess && worker.problem.isSlowness() && !worker.isVerySlow())
        || worker.equals(job.anchor);
  }

  /** Prefers a repeated attempt, then the task whose other hosts have the longest queues. */
  private @Nullable Task findAllowedTask(SequencedSet<Task> tasks, Worker worker) {
    Task best = null;
    int bestBacklog = -1;
    Iterator<Task> iterator = tasks.iterator();
    for (int scanned = 0;
        scanned < MAX_SCANNED_TASKS && iterator.hasNext() && bestBacklog < Integer.MAX_VALUE;
        scanned++) {
      Task task = iterator.next();
      int backlog =
          task.nextReason == AttemptReason.FIRST
              ? computeAlternativeBacklog(task, worker)
              : Integer.MAX_VALUE;
      if (backlog > bestBacklog && isTaskAllowed(task, worker)) {
        best = task;
        bestBacklog = backlog;
      }
    }
    return best;
  }

  /**
   * Returns the shortest queue among the task's other hosts, plus a penalty for each unhealthy one.
   */
  private int computeAlternativeBacklog(Task task, Worker worker) {
    long backlog = Integer.MAX_VALUE;
    long penalty = 0;
    for (String host : task.hosts) {
      if (!workers.hosts.healthyWorkers.getHosts().contains(host)) {
        penalty += stage.tasks.size();
      } else if (!host.equals(worker.host)) {
        backlog = Math.min(backlog, stage.pending.byHost.getElements(host).size());
      }
    }
    return Math.clamp(backlog + penalty, 0, Integer.MAX_VALUE);
  }

  private boolean isTaskAllowed(Task task, Worker worker) {
    for (Attempt attempt : task.running) {
      if (attempt.worker.equals(worker)) {
        return false;
      }
    }
    if (task.anchored
        && nowMillis < job.anchorExpiryMillis
        && job.anchor != null
        && isWorkerAllowed(job.anchor)) {
      return worker.equals(job.anchor);
    }
    if (worker.problem != null && !isSuspectAllowed(task, worker)) {
      return false;
    }
    if (!allowSuspects && needsLocalBackup(task) && !task.hosts.contains(worker.host)) {
      return false;
    }
    return allowAvoided || task.avoidedWorkers.isEmpty() || isBestAlternative(task, worker);
  }

  private boolean isSuspectAllowed(Task task, Worker worker) {
    return isInputBehindSlowLink(task, worker)
        || (isWorkerAllowed(worker) && (allowSuspects || task.nextReason == AttemptReason.FIRST));
  }

  /** If a split's only replica is behind a slow link, its map runs there instead of reading it. */
  private boolean isInputBehindSlowLink(Task task, Worker worker) {
    return worker.problem == Worker.Problem.SLOW_SHUFFLE
        && !task.hasWinner()
        && task.hosts.contains(worker.host)
        && !workers.hosts.hasReadableReplica(task.hosts);
  }

  /** A second remote read would probably be as slow as the first, and share its bandwidth. */
  private boolean needsLocalBackup(Task task) {
    return task.backupRequested
        && task.running.stream()
            .anyMatch(attempt -> attempt.isRemoteAmongLocal() && !attempt.worker.isSuspect())
        && workers.hosts.canMapLocally(task.hosts);
  }

  /** Prefers another machine than those the task failed on, and failing that another worker. */
  private boolean isBestAlternative(Task task, Worker worker) {
    Set<String> hosts =
        task.avoidedWorkers.stream().map(ShuffleSource::getHost).collect(Collectors.toSet());
    if (!hosts.containsAll(workers.hosts.healthyWorkers.getHosts())) {
      return !hosts.contains(worker.host);
    }
    List<Worker> avoided =
        task.avoidedWorkers.stream()
            .map(source -> workers.findById(source.getWorkerId()))
            .filter(Objects::nonNull)
            .toList();
    return !avoided.contains(worker)
        || avoided.stream().filter(Worker::isHealthy).count() == workers.getHealthyCount();
  }
}
