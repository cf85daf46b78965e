package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;
import dev.millrace.protocol.message.CopyEnded;
import dev.millrace.protocol.message.OutputLost;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tracks which worker serves each map's output. */
final class OutputTracker {
  /** Reducers stop deferring small fetches once at most one map in this many is awaited. */
  private static final int EAGER_FETCH_DIVISOR = 20;

  private final Outbox outbox;
  private final LogicalClock clock;
  private final AttemptTracker attempts;
  private final OutputCopier copier;

  /** The jobs whose last awaited output has arrived since the previous broadcast. */
  private final Set<Job> completedJobs = new LinkedHashSet<>();

  OutputTracker(Outbox outbox, LogicalClock clock, WorkerPool workers, AttemptTracker attempts) {
    this.outbox = outbox;
    this.clock = clock;
    this.attempts = attempts;
    copier = new OutputCopier(outbox, clock, workers, attempts);
  }

  /** Directs reducers to a successful attempt that has the winner's digest, and has it copied. */
  void publishOutput(Attempt attempt) {
    attachOutput(attempt);
    copier.requestCopy(attempt);
  }

  /** Sends each job's last locations without delay, but only once for a batch of events. */
  void broadcastLastLocations() {
    completedJobs.forEach(
        job -> job.locations.broadcastChanges(outbox, clock.getActiveMillis(), true));
    completedJobs.clear();
  }

  /** Adopts an output from a registration: as the one to fetch, or else as its copy. */
  void restoreOutput(Attempt output) {
    Task task = output.task;
    if (task.needsResult()) {
      attachOutput(output); // Its copy is probably about to be registered too.
      attempts.cancelAttempts(
          task.running, "Worker " + output.worker.id + " returned with the output");
    } else if (task.copy == null && requireNonNull(task.output).id.equals(output.id)) {
      copier.adoptCopy(output);
    } else {
      attempts.sendCancel(output.worker, output.id);
    }
  }

  void checkTransfers(Job job) {
    copier.checkTransfers(job);
  }

  void onCopyEnded(Task task, Worker worker, CopyEnded ended) {
    Attempt copy = task.copy;
    if (copy == null || !copy.isRunning() || !copy.matches(ended.getAttempt(), worker)) {
      return;
    }
    copier.endTransfer(copy, ended.getSucceeded());
    if (task.relocating
        || requireNonNull(task.output).worker.problem == Worker.Problem.SLOW_SHUFFLE) {
      trySwitchToCopy(task);
    }
  }

  /** Applies a holder's report of a missing or corrupt output. Returns false if it is stale. */
  boolean onOutputLost(Task task, Worker worker, OutputLost lost) {
    if (task.output != null && task.output.matches(lost.getAttempt(), worker)) {
      loseOutput(task.output, "Worker " + worker.id + " lost the output: " + lost.getMessage());
      return true;
    }
    if (task.copy != null && task.copy.matches(lost.getAttempt(), worker)) {
      copier.discardCopy(requireNonNull(task.output));
    }
    return false;
  }

  /** Writes off the outputs and copies of a worker that is no longer connected. */
  void removeHolder(Participant holder, String message) {
    holder.job.mirrorCandidates.remove(holder);
    List.copyOf(holder.outputs).forEach(output -> loseOutput(output, message));
    copier.replaceCopies(holder);
  }

  /** Ends the job's reliance on a suspect worker, as far as that needs no rerun. */
  void switchToCopies(Participant holder) {
    List.copyOf(holder.outputs).forEach(output -> trySwitchToCopy(output.task));
    copier.replaceCopies(holder);
  }

  /** Directs reducers to the copy of a map's output, and returns whether it has a usable one. */
  boolean trySwitchToCopy(Task task) {
    if (!task.hasUsableCopy()) {
      return false;
    }
    switchToCopy(requireNonNull(task.copy), "The worker is slow or unreachable");
    return true;
  }

  private void switchToCopy(Attempt copy, String cause) {
    Task task = copy.task;
    String message = cause + "; reducers fetch the copy on worker " + copy.worker.id;
    requireNonNull(task.output).message = message;
    copier.detachCopy(copy);
    publishOutput(copy);
    attempts.cancelAttempts(task.running, message);
  }

  private void attachOutput(Attempt attempt) {
    Task task = attempt.task;
    Job job = attempt.job;
    detachOutput(task);
    task.output = attempt;
    attempt.participant.outputs.add(attempt);
    attempt.participant.storedBytes += attempt.storedBytes;
    job.availableOutputCount++;
    job.lastOutputMillis = clock.getActiveMillis();
    job.locations.appendLocation(attempt);
    if (job.countAwaitedMaps() <= Math.max(1, job.maps.tasks.size() / EAGER_FETCH_DIVISOR)) {
      job.locations.enableEagerFetch();
    }
    if (job.countAwaitedMaps() == 0) {
      completedJobs.add(job);
    }
    attempts.refreshTask(task);
  }

  /** Withdraws a published output. Without a copy, its map runs again if a reducer needs it. */
  void loseOutput(Attempt output, String message) {
    Task task = output.task;
    if (output.worker.connected) {
      attempts.sendCancel(output.worker, output.id);
    }
    // Even a suspect mirror is worth trying: it may recover, and is otherwise replaced in turn.
    if (task.copy != null && !task.copy.isRunning() && !task.anchored) {
      switchToCopy(task.copy, message);
      return;
    }
    detachOutput(task);
    output.message = message;
    output.job.locations.appendLoss(output);
    task.outputLostMillis = clock.getActiveMillis();
    task.nextReason = AttemptReason.RERUN;
    attempts.refreshTask(task);
  }

  /** Reruns a map elsewhere while reducers go on fetching its current output. */
  void startRelocation(Task task, AttemptReason reason) {
    task.relocating = true;
    task.stage.job.relocatingCount++;
    task.nextReason = reason;
    attempts.refreshTask(task);
  }

  void stopRelocation(Task task) {
    if (task.relocating) {
      task.relocating = false;
      task.stage.job.relocatingCount--;
      attempts.refreshTask(task);
    }
  }

  private void detachOutput(Task task) {
    stopRelocation(task);
    if (task.output != null) {
      copier.discardCopy(task.output);
      task.output.participant.outputs.remove(task.output);
      task.output.participant.storedBytes -= task.output.storedBytes;
      task.output.state = AttemptState.OUTPUT_LOST;
      task.output = null;
      task.stage.job.availableOutputCount--;
    }
  }
}
