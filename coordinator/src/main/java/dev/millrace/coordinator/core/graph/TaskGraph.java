package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Cluster;
import dev.millrace.coordinator.core.cluster.Host;
import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CancelAttempt;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.RemoveJob;
import dev.millrace.protocol.message.StartAttempt;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds and removes jobs, starts and ends attempts, and keeps the indexes over them consistent. */
public final class TaskGraph {
  /** What the graph has on one worker. */
  private static final class WorkerLoad {
    /** Attempts whose end is unreported. The worker gives them its slots in this order. */
    private final List<Attempt> attempts = new ArrayList<>();

    private final Set<JobWorker> jobWorkers = new LinkedHashSet<>();
  }

  private final int epoch;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final Cluster cluster;
  private final Map<JobKey, Job> jobs = new LinkedHashMap<>();
  private final Map<Worker, WorkerLoad> loads = new HashMap<>();
  private final List<GraphListener> listeners = new ArrayList<>();

  /** Of all jobs. */
  private final AttemptTally tally = new AttemptTally();

  private long addedJobCount;

  public TaskGraph(int epoch, Outbox outbox, LogicalClock clock, Cluster cluster) {
    this.epoch = epoch;
    this.outbox = outbox;
    this.clock = clock;
    this.cluster = cluster;
  }

  public AttemptTally getTally() {
    return tally;
  }

  public void addListener(GraphListener listener) {
    listeners.add(listener);
  }

  public @Nullable Job findJob(JobKey key) {
    return jobs.get(key);
  }

  /** Returns a copy, so that the caller may end jobs. */
  public List<Job> listJobs() {
    return List.copyOf(jobs.values());
  }

  /** Returns the task of an attempt, or null if its job is not active. */
  public @Nullable Task findTask(AttemptId id) {
    Job job = jobs.get(id.getJob());
    return job == null ? null : job.findTask(id);
  }

  /** Lists the attempts that hold or await a slot of the worker, cancelled ones included. */
  public List<Attempt> listAttempts(Worker worker) {
    return List.copyOf(getLoad(worker).attempts);
  }

  /** Returns how many of {@link #listAttempts}, from the first, hold slots. The rest wait. */
  public int countSlotHolders(Worker worker) {
    int freeCount = worker.getSlotCount();
    int holderCount = 0;
    for (Attempt attempt : getLoad(worker).attempts) {
      freeCount -= attempt.getSlotCount();
      holderCount += freeCount >= 0 ? 1 : 0;
    }
    return holderCount;
  }

  public List<JobWorker> listJobWorkers(Worker worker) {
    return List.copyOf(getLoad(worker).jobWorkers);
  }

  public @Nullable Attempt findAttempt(Worker worker, AttemptId id) {
    for (Attempt attempt : getLoad(worker).attempts) {
      if (attempt.getTask().getIndex() == id.getTaskIndex() && attempt.getId().equals(id)) {
        return attempt;
      }
    }
    return null;
  }

  public Job addJob(JobLedger ledger, JobListener listener, Job.Hold hold) {
    Job job = new Job(ledger, listener, addedJobCount++, cluster);
    jobs.put(ledger.getKey(), job);
    job.setHold(hold);
    // The largest splits go first, so that the last wave is short.
    List<Task> tasks = new ArrayList<>(job.getMaps().getTasks());
    tasks.sort(Comparator.comparingLong(task -> -task.getInputBytes()));
    tasks.addAll(job.getReduces().getTasks());
    for (Task task : tasks) {
      task.setNextReason(task.hasWinner() ? AttemptReason.RERUN : AttemptReason.FIRST);
      updatePending(task);
    }
    notifyJobChanged(job);
    return job;
  }

  /** Stops a job's attempts, and has its files deleted on all connected workers. */
  public void removeJob(Job job) {
    jobs.remove(job.getLedger().getKey());
    job.markRemoved();
    cancelAttempts(job.getMaps().getRunning(), "The job ended");
    cancelAttempts(job.getReduces().getRunning(), "The job ended");
    job.getJobWorkers()
        .forEach(jobWorker -> getLoad(jobWorker.getWorker()).jobWorkers.remove(jobWorker));
    outbox.broadcastMessage(
        job.getJobWorkers().stream()
            .map(jobWorker -> jobWorker.getWorker().getConnectionId())
            .toList()
            .iterator(),
        CoordinatorMessage.newBuilder()
            .setRemoveJob(RemoveJob.newBuilder().setJob(job.getLedger().getKey()))
            .build());
  }

  public void setHold(Job job, Job.Hold hold) {
    job.setHold(hold);
    if (hold == Job.Hold.NONE) {
      job.getMaps().getTasks().forEach(this::updatePending);
    }
    notifyJobChanged(job);
  }

  /** Returns the job's state on a worker, after defining the job there if necessary. */
  public JobWorker joinJob(Job job, Worker worker) {
    JobWorker existing = job.findJobWorker(worker);
    if (existing != null) {
      return existing;
    }
    JobWorker jobWorker = new JobWorker(job, worker);
    job.addJobWorker(jobWorker);
    getLoad(worker).jobWorkers.add(jobWorker);
    DefineJob.Builder definition = JobDefinitions.buildDefinition(job.getLedger());
    job.getArtifactTree().addWorker(worker).ifPresent(definition::setArtifactPeer);
    outbox.sendMessage(
        worker.getConnectionId(), CoordinatorMessage.newBuilder().setDefineJob(definition));
    listeners.forEach(listener -> listener.onWorkerJoined(jobWorker));
    return jobWorker;
  }

  /** Marks the attempts of a disconnected worker as lost. */
  public void removeWorker(Worker worker, String message) {
    WorkerLoad load = getLoad(worker);
    for (Attempt attempt : load.attempts) {
      if (attempt.isRunning()) {
        endAttempt(attempt, AttemptState.LOST, message);
      }
    }
    load.jobWorkers.forEach(jobWorker -> jobWorker.getJob().removeJobWorker(jobWorker));
    loads.remove(worker);
  }

  public void onHostUnhealthy(Host host) {
    jobs.values().forEach(job -> job.getMaps().getPending().onHostUnhealthy(host));
  }

  /**
   * Sends an attempt to a worker.
   *
   * @param start holds the hints for storage
   * @param isSentAhead whether it is to wait there for a map that is about to end
   */
  public Attempt startAttempt(
      Task task,
      Worker worker,
      AttemptReason reason,
      StartAttempt.Builder start,
      boolean isSentAhead) {
    JobLedger ledger = task.getJob().getLedger();
    AttemptId id =
        AttemptId.newBuilder()
            .setJob(ledger.getKey())
            .setKind(task.getStage().getKind())
            .setTaskIndex(task.getIndex())
            .setEpoch(epoch)
            .setNumber(task.takeAttemptNumber())
            .build();
    Attempt attempt = createAttempt(id, task, joinJob(task.getJob(), worker), reason);
    if (task.getStage().isMap()) {
      start.addAllSplit(ledger.getPlan().getSplits(task.getIndex()).getRangesList());
    }
    start.setAttempt(id).setNeedsOtherExecutor(task.needsConfirmation());
    if (start.getReplicaHostsCount() > 0) {
      attempt.setOutputHosts(
          start.getReplicaHostsList().stream()
              .map(cluster::findHost)
              .filter(Objects::nonNull)
              .toList());
    }
    addRunningAttempt(attempt, isSentAhead);
    outbox.sendMessage(
        worker.getConnectionId(), CoordinatorMessage.newBuilder().setStartAttempt(start));
    return attempt;
  }

  /** Tracks an attempt that a registration lists, as running. */
  public Attempt adoptAttempt(AttemptId id, Task task, Worker worker) {
    JobWorker jobWorker = joinJob(task.getJob(), worker);
    Attempt attempt = task.findAttempt(id);
    if (attempt == null || attempt.isRunning() || attempt.getWorker().isConnected()) {
      attempt = createAttempt(id, task, jobWorker, task.getNextReason());
    }
    attempt.adopt(jobWorker);
    addRunningAttempt(attempt, false);
    return attempt;
  }

  /**
   * Ends a running attempt. Its slot stays taken until {@link #releaseSlot}. After a success, the
   * caller records the result and then calls {@link #refreshTask}.
   */
  public void endAttempt(Attempt attempt, AttemptState state, @Nullable String message) {
    setFetching(attempt, false);
    attempt.end(state, message, clock.getEpochMillis());
    attempt.getTask().removeRunning(attempt);
    attempt.getStage().removeRunning(attempt);
    attempt.getJobWorker().addRunningAttempts(attempt.getStage(), -1);
    attempt.getJob().getTally().countEnd(attempt);
    tally.countEnd(attempt);
    if (state == AttemptState.FAILED) {
      attempt.getJob().getTimeline().addFailure(attempt);
    }
    if (state != AttemptState.SUCCEEDED) {
      refreshTask(attempt.getTask());
    }
  }

  /** Ends a running attempt and tells its worker to stop it. Whatever it reports is ignored. */
  public void cancelAttempt(Attempt attempt, AttemptState state, String message) {
    endAttempt(attempt, state, message);
    sendCancel(attempt.getWorker(), attempt.getId());
  }

  public void cancelAttempts(Collection<Attempt> attempts, String message) {
    for (Attempt attempt : List.copyOf(attempts)) {
      cancelAttempt(attempt, AttemptState.CANCELLED, message);
    }
  }

  /** Tells a worker to stop an attempt, or to discard a finished one. */
  public void sendCancel(Worker worker, AttemptId id) {
    if (worker.isConnected()) {
      outbox.sendMessage(
          worker.getConnectionId(),
          CoordinatorMessage.newBuilder()
              .setCancelAttempt(CancelAttempt.newBuilder().setAttempt(id)));
    }
  }

  /** Frees an ended attempt's slot, in which the worker starts its next queued attempt. */
  public void releaseSlot(Attempt attempt) {
    Worker worker = attempt.getWorker();
    List<Attempt> attempts = getLoad(worker).attempts;
    int holderCount = countSlotHolders(worker);
    holderCount -= attempts.indexOf(attempt) < holderCount ? 1 : 0;
    attempts.remove(attempt);
    cluster.addAssignedSlots(worker, -attempt.getSlotCount());
    for (Attempt next : attempts.subList(holderCount, countSlotHolders(worker))) {
      if (next.isRunning()) {
        next.takeSlot(clock);
      }
    }
  }

  public void requestBackup(Task task) {
    task.requestBackup();
    task.getRunning().forEach(attempt -> task.avoidWorker(attempt.getWorker()));
    refreshTask(task);
  }

  /** Queues a finished task again, whose winner has been revoked. */
  public void requestRerun(Task task) {
    task.setNextReason(AttemptReason.RERUN);
    task.setUnconfirmedResult(null);
    refreshTask(task);
  }

  /** Discards a successful attempt, but keeps its digest for the comparison with the next. */
  public void awaitConfirmation(Attempt attempt, long digest) {
    Task task = attempt.getTask();
    task.setUnconfirmedResult(new Task.UnconfirmedResult(attempt.getId(), digest));
    cancelAttempt(attempt, AttemptState.CANCELLED, "Its digest was kept for verification");
    task.setNextReason(AttemptReason.VERIFICATION);
  }

  /** Sets whether a map's output is available. {@code reason} applies if the map must run again. */
  public void setOutputState(Task task, Task.OutputState state, AttemptReason reason) {
    task.setOutputState(state);
    task.setNextReason(reason);
    refreshTask(task);
  }

  /** Queues or dequeues a task. Must follow each change of its winner. */
  public void refreshTask(Task task) {
    updatePending(task);
    notifyJobChanged(task.getJob());
  }

  void setFetching(Attempt attempt, boolean isFetching) {
    if (!attempt.getStage().isMap() && attempt.getJob().setFetching(attempt, isFetching)) {
      JobWorker jobWorker = attempt.getJobWorker();
      if (jobWorker.addFetchingReducers(isFetching ? 1 : -1) == (isFetching ? 1 : 0)) {
        listeners.forEach(listener -> listener.onFetchingChanged(jobWorker, isFetching));
      }
      notifyJobChanged(attempt.getJob());
    }
  }

  private Attempt createAttempt(
      AttemptId id, Task task, JobWorker jobWorker, AttemptReason reason) {
    Attempt attempt = new Attempt(id, task, jobWorker, reason, clock.getEpochMillis());
    task.addAttempt(attempt);
    task.getJob().getTimeline().addAttempt(attempt);
    task.getJob().getTally().countStart(attempt);
    tally.countStart(attempt);
    return attempt;
  }

  private void addRunningAttempt(Attempt attempt, boolean isSentAhead) {
    attempt.start(clock.getActiveMillis(), isSentAhead);
    attempt.getTask().addRunning(attempt);
    attempt.getStage().addRunning(attempt);
    attempt.getJobWorker().addRunningAttempts(attempt.getStage(), 1);
    getLoad(attempt.getWorker()).attempts.add(attempt);
    cluster.addAssignedSlots(attempt.getWorker(), attempt.getSlotCount());
    setFetching(attempt, true);
    refreshTask(attempt.getTask());
  }

  private void updatePending(Task task) {
    boolean isHeld = task.getJob().getHold() != Job.Hold.NONE && task.hasWinner();
    if (task.needsAttempt() && !isHeld) {
      task.getStage().getPending().addTask(task);
    } else {
      task.getStage().getPending().removeTask(task);
    }
  }

  private void notifyJobChanged(Job job) {
    if (!job.isRemoved()) {
      listeners.forEach(listener -> listener.onJobChanged(job));
    }
  }

  private WorkerLoad getLoad(Worker worker) {
    return loads.computeIfAbsent(worker, _ -> new WorkerLoad());
  }
}
