package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.JobLedger;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CancelAttempt;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.protocol.message.StartAttempt;
import dev.millrace.protocol.message.TaskKind;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, adopts and ends attempts, and keeps the indexes over attempts and tasks consistent. */
final class AttemptTracker {
  private static final int MAX_MESSAGE_LENGTH = 4_000;

  final AttemptTally clusterTally = new AttemptTally();
  private final int epoch;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final WorkerPool workers;
  private final JobQueue queue;

  AttemptTracker(int epoch, Outbox outbox, LogicalClock clock, WorkerPool workers, JobQueue queue) {
    this.epoch = epoch;
    this.outbox = outbox;
    this.clock = clock;
    this.workers = workers;
    this.queue = queue;
  }

  /** Queues or dequeues a task. Must follow each change to its attempts, winner or output. */
  void refreshTask(Task task) {
    Stage stage = task.stage;
    task.backupRequested &= !task.running.isEmpty();
    if (task.backupRequested || task.running.size() > 1) {
      stage.backedUpTasks.add(task);
    } else {
      stage.backedUpTasks.remove(task);
    }
    boolean held = stage.job.hold != Job.Hold.NONE && task.hasWinner();
    if (task.needsResult() && !held && (task.running.isEmpty() || task.backupRequested)) {
      stage.pending.addTask(
          task,
          !Collections.disjoint(workers.hosts.healthyWorkers.getHosts(), task.hosts),
          clock.getActiveMillis());
    } else {
      stage.pending.removeTask(task);
    }
    queue.markChanged(stage.job);
  }

  /** Returns the job's state on a worker, after defining the job there if necessary. */
  Participant joinJob(Job job, Worker worker) {
    Participant participant = job.participants.get(worker);
    if (participant == null) {
      participant = new Participant(job, worker);
      job.participants.put(worker, participant);
      job.mirrorCandidates.add(participant);
      worker.participants.add(participant);
      DefineJob.Builder definition = buildDefinition(job.ledger);
      job.artifactTree.addWorker(worker).ifPresent(definition::setArtifactPeer);
      outbox.sendMessage(
          worker.connectionId, CoordinatorMessage.newBuilder().setDefineJob(definition));
    }
    return participant;
  }

  void startAttempt(Task task, Worker worker) {
    Job job = task.stage.job;
    AttemptId id =
        AttemptId.newBuilder()
            .setJob(job.ledger.getKey())
            .setKind(task.stage.kind)
            .setTaskIndex(task.index)
            .setEpoch(epoch)
            .setNumber(task.nextAttemptNumber++)
            .build();
    Attempt attempt = new Attempt(id, task, joinJob(job, worker), task.nextReason);
    attempt.startEpochMillis = clock.getEpochMillis();
    StartAttempt.Builder start = StartAttempt.newBuilder().setAttempt(id);
    if (task.stage.kind == TaskKind.MAP) {
      start.addAllSplit(job.ledger.getPlan().getSplits(task.index).getRangesList());
      attempt.cold = attempt.participant.finishedMapCount < worker.slotCount;
      job.hasLocalInput |= task.hosts.contains(worker.host);
    } else {
      attempt.cold = attempt.participant.finishedReduceCount < worker.slotCount;
    }
    ReplicaAdvisor.addHostPreferences(start, attempt, workers);
    countStart(attempt);
    task.backupRequested = false;
    addRunningAttempt(attempt);
    outbox.sendMessage(worker.connectionId, CoordinatorMessage.newBuilder().setStartAttempt(start));
  }

  /** Tracks an attempt that a registration lists, as running. */
  Attempt adoptAttempt(AttemptId id, Task task, Worker worker) {
    Job job = task.stage.job;
    Attempt previous = job.timeline.findAttempt(id);
    Attempt attempt =
        new Attempt(
            id, task, joinJob(job, worker), previous == null ? task.nextReason : previous.reason);
    attempt.startEpochMillis =
        previous == null ? clock.getEpochMillis() : previous.startEpochMillis;
    attempt.adopted = true;
    attempt.cold = true;
    if (previous == null) {
      countStart(attempt);
    }
    addRunningAttempt(attempt);
    return attempt;
  }

  /** Ends a running attempt. Its slot stays taken until {@link #releaseSlot}. */
  void endAttempt(Attempt attempt, AttemptState state, @Nullable String message) {
    Task task = attempt.task;
    attempt.state = state;
    attempt.message =
        message == null
            ? null
            : message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
    attempt.endEpochMillis = clock.getEpochMillis();
    attempt.progress = null;
    task.running.remove(attempt);
    task.stage.running.remove(attempt);
    if (task.running.isEmpty()) {
      task.nextReason = AttemptReason.RETRY;
    }
    finishFetching(attempt);
    attempt.job.tally.countEnd(attempt);
    clusterTally.countEnd(attempt);
    if (state != AttemptState.SUCCEEDED) { // The caller first records the result.
      refreshTask(task);
    }
  }

  /** Ends a running attempt and tells its worker to stop it. Whatever it reports is ignored. */
  void cancelAttempt(Attempt attempt, AttemptState state, String message) {
    endAttempt(attempt, state, message);
    sendCancel(attempt.worker, attempt.id);
  }

  void cancelAttempts(Collection<Attempt> attempts, String message) {
    for (Attempt attempt : List.copyOf(attempts)) {
      cancelAttempt(attempt, AttemptState.CANCELLED, message);
    }
  }

  /** Tells a worker to stop an attempt, or to discard a finished one. */
  void sendCancel(Worker worker, AttemptId id) {
    outbox.sendMessage(
        worker.connectionId,
        CoordinatorMessage.newBuilder()
            .setCancelAttempt(CancelAttempt.newBuilder().setAttempt(id)));
  }

  /** Frees an ended attempt's slot, in which the worker starts its next queued attempt. */
  void releaseSlot(Attempt attempt) {
    Worker worker = attempt.worker;
    int position = worker.attempts.indexOf(attempt);
    worker.attempts.remove(position);
    if (position < worker.slotCount && !worker.hasFreeSlot()) {
      Attempt next = worker.attempts.get(worker.slotCount - 1);
      if (next.isRunning()) {
        next.startMillis = clock.getActiveMillis();
        next.startEpochMillis = clock.getEpochMillis();
      }
    }
    workers.reindexLoad(worker);
  }

  /** Records that an attempt needs no more map output. */
  void finishFetching(Attempt attempt) {
    if (attempt.job.fetchingReducers.remove(attempt)) {
      attempt.failingSources = null;
      if (--attempt.participant.fetchingReducerCount == 0) {
        attempt.job.locations.removeSubscriber(attempt.participant);
      }
      queue.markChanged(attempt.job);
    }
  }

  private void countStart(Attempt attempt) {
    attempt.job.tally.countStart(attempt);
    clusterTally.countStart(attempt);
  }

  private void addRunningAttempt(Attempt attempt) {
    Task task = attempt.task;
    attempt.startMillis = clock.getActiveMillis();
    attempt.job.timeline.putAttempt(attempt);
    task.running.add(attempt);
    task.stage.running.add(attempt);
    attempt.worker.attempts.add(attempt);
    workers.reindexLoad(attempt.worker);
    if (task.stage.kind == TaskKind.REDUCE) {
      attempt.job.fetchingReducers.add(attempt);
      if (attempt.participant.fetchingReducerCount++ == 0) {
        attempt.job.locations.addSubscriber(outbox, attempt.participant);
      }
    }
    refreshTask(task);
  }

  private static DefineJob.Builder buildDefinition(JobLedger ledger) {
    JobRequest request = ledger.getRequest();
    JobPlan plan = ledger.getPlan();
    return DefineJob.newBuilder()
        .setJob(ledger.getKey())
        .setJobId(request.getJobId())
        .setUser(request.getUser())
        .setProgram(request.getProgram())
        .setMapCount(plan.getSplitsCount())
        .setReducerCount(plan.getReducerCount())
        .setAttemptDirectoryUri(plan.getAttemptDirectoryUri())
        .setShuffleSecret(ledger.getSubmission().getShuffleSecret())
        .setMaxBadRecords(request.getMaxBadRecords())
        .setNoProgressTimeoutMillis(request.getNoProgressTimeoutMillis());
  }
}
