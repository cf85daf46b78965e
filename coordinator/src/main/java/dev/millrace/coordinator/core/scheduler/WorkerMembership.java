package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.event.Command;
import dev.millrace.coordinator.core.state.ClusterState;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.coordinator.core.view.WorkerView;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.CoordinatorMessage;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.Refused;
import dev.millrace.protocol.message.Register;
import dev.millrace.protocol.message.Registered;
import dev.millrace.protocol.message.RemoveJob;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Admits workers, adopts their inventories, and writes off what a lost worker held. */
final class WorkerMembership {
  private static final int MAX_SLOT_COUNT = 4_096;
  private static final int MAX_LOST_WORKER_VIEWS = 1_000;

  private final ClusterState state;
  private final Outbox outbox;
  private final Map<JobKey, Job> jobs;
  private final WorkerPool workers;
  private final LivenessMonitor liveness;
  private final AttemptTracker attempts;
  private final OutputTracker outputs;
  private final WinnerSelector winners;
  private final SequencedMap<String, WorkerView> lostWorkers = new LinkedHashMap<>();
  private long lostCount;

  WorkerMembership(
      ClusterState state,
      Outbox outbox,
      Map<JobKey, Job> jobs,
      WorkerPool workers,
      LivenessMonitor liveness,
      AttemptTracker attempts,
      OutputTracker outputs,
      WinnerSelector winners) {
    this.state = state;
    this.outbox = outbox;
    this.jobs = jobs;
    this.workers = workers;
    this.liveness = liveness;
    this.attempts = attempts;
    this.outputs = outputs;
    this.winners = winners;
  }

  /** Returns the last views of workers that were lost and have not returned. */
  Map<String, WorkerView> getLostWorkers() {
    return lostWorkers;
  }

  long getLostCount() {
    return lostCount;
  }

  /** Returns the admitted worker, or null if the registration was refused. */
  @Nullable Worker registerWorker(long connectionId, Register register, long nowMillis) {
    Worker previous = workers.findById(register.getWorkerId());
    String refusal = findRefusal(register, previous);
    if (refusal != null) {
      outbox.sendMessage(
          connectionId,
          CoordinatorMessage.newBuilder().setRefused(Refused.newBuilder().setReason(refusal)));
      outbox.emitCommand(new Command.Disconnect(connectionId));
      return null;
    }
    if (previous != null) {
      disconnectWorker(previous, "it opened a new connection");
    }
    Worker worker = new Worker(connectionId, register, nowMillis);
    worker.draining = state.isDraining(worker.id);
    workers.addWorker(worker);
    liveness.onMessage(worker);
    lostWorkers.remove(worker.id);
    outbox.sendMessage(
        connectionId,
        CoordinatorMessage.newBuilder()
            .setRegistered(
                Registered.newBuilder()
                    .setClusterId(state.getLeader().getClusterId())
                    .setEpoch(state.getLeader().getEpoch())
                    .setHeartbeatIntervalMillis(liveness.getHeartbeatIntervalMillis())));
    adoptInventory(worker, register);
    return worker;
  }

  void disconnectWorker(Worker worker, String cause) {
    outbox.emitCommand(new Command.Disconnect(worker.connectionId));
    removeWorker(worker, cause);
  }

  /** Writes off a worker's attempts and outputs. If it returns, its registration restores them. */
  void removeWorker(Worker worker, String cause) {
    String message = "Worker " + worker.id + " was lost: " + cause;
    outbox.logWarning(message);
    workers.removeWorker(worker);
    liveness.removeWorker(worker);
    for (Attempt attempt : worker.attempts) {
      if (attempt.isRunning()) {
        attempts.endAttempt(attempt, AttemptState.LOST, message);
      }
    }
    worker.attempts.clear();
    for (Participant participant : worker.participants) {
      outputs.removeHolder(participant, message);
      participant.job.participants.remove(worker);
      participant.job.warmWorkers.remove(worker);
      participant.job.unsharedWorkerCount -= participant.pathsNotShared ? 1 : 0;
    }
    worker.participants.clear();
    lostCount++;
    lostWorkers.put(worker.id, WorkerViews.describeLostWorker(worker, cause));
    if (lostWorkers.size() > MAX_LOST_WORKER_VIEWS) {
      lostWorkers.pollFirstEntry();
    }
  }

  private static @Nullable String findRefusal(Register register, @Nullable Worker previous) {
    if (register.getWorkerId().isEmpty()
        || register.getSlotCount() < 1
        || register.getSlotCount() > MAX_SLOT_COUNT) {
      return "A worker needs an ID and from 1 to " + MAX_SLOT_COUNT + " slots";
    }
    if (previous != null && previous.incarnation != register.getIncarnation() && !previous.silent) {
      return "A running worker on " + previous.host + " already has the ID " + previous.id;
    }
    return null;
  }

  private void adoptInventory(Worker worker, Register register) {
    for (JobKey key : register.getJobsList()) {
      Job job = jobs.get(key);
      if (job == null) {
        outbox.sendMessage(
            worker.connectionId,
            CoordinatorMessage.newBuilder().setRemoveJob(RemoveJob.newBuilder().setJob(key)));
      } else {
        attempts.joinJob(job, worker);
      }
    }
    // Maps come first, because a reduce counts only once its maps have winners.
    register.getFinishedList().stream()
        .filter(AttemptEnded::hasResult)
        .sorted(Comparator.comparingInt(ended -> ended.getAttempt().getKindValue()))
        .forEachOrdered(ended -> adoptFinishedAttempt(worker, ended));
    register.getRunningList().forEach(id -> adoptRunningAttempt(worker, id));
  }

  private void adoptFinishedAttempt(Worker worker, AttemptEnded ended) {
    Task task = findTask(ended.getAttempt());
    if (task == null) {
      return;
    }
    if (!task.hasWinner() && !ended.getIsCopy()) {
      Attempt attempt = attempts.adoptAttempt(ended.getAttempt(), task, worker);
      attempts.releaseSlot(attempt);
      winners.onSuccess(attempt, ended.getResult());
    } else if (task.stage.feedsReducers) {
      winners.onInventoryOutput(task, worker, ended);
    }
  }

  private void adoptRunningAttempt(Worker worker, AttemptId id) {
    Task task = findTask(id);
    if (task == null) {
      attempts.sendCancel(worker, id);
      return;
    }
    boolean reportedAsFinished =
        (task.output != null && task.output.id.equals(id))
            || (task.hasWinner()
                && task.stage.winners.getWinner(task.index).getAttempt().equals(id));
    if (reportedAsFinished || worker.findAttempt(id) != null) {
      return;
    }
    Attempt previous = task.stage.job.timeline.findAttempt(id);
    Attempt attempt = attempts.adoptAttempt(id, task, worker);
    if (previous != null && previous.state != AttemptState.LOST) {
      attempts.cancelAttempt(
          attempt,
          AttemptState.CANCELLED,
          "The attempt was cancelled before its worker reconnected");
    } else if (!task.needsResult() || attempt.job.ledger.isComplete()) {
      attempts.cancelAttempt(attempt, AttemptState.CANCELLED, "Another attempt finished first");
    }
  }

  /** Returns the task of an attempt, or null if its job is not active. */
  @Nullable Task findTask(AttemptId id) {
    Job job = jobs.get(id.getJob());
    return job == null ? null : job.findTask(id);
  }
}
