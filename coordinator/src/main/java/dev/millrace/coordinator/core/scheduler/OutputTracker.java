package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.coordinator.core.view.AttemptReason;
import dev.millrace.coordinator.core.view.AttemptState;

/** Tracks which worker serves each map's output. */
final class OutputTracker {
  /** Reducers stop deferring small fetches once at most one map in this many is awaited. */
  private static final int EAGER_FETCH_DIVISOR = 20;

  private final Outbox outbox;
  private final LogicalClock clock;
  private final AttemptTracker attempts;

  OutputTracker(Outbox outbox, LogicalClock clock, AttemptTracker attempts) {
    this.outbox = outbox;
    this.clock = clock;
    this.attempts = attempts;
  }

  /** Directs reducers to a successful attempt that has the winner's digest. */
  void publishOutput(Attempt attempt) {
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
      job.locations.broadcastChanges(outbox, clock.getActiveMillis(), true);
    }
    attempts.refreshTask(task);
  }

  /** Withdraws a published output, so that its map runs again if a reducer still needs it. */
  void loseOutput(Attempt output, String message) {
    Task task = output.task;
    detachOutput(task);
    output.message = message;
    output.job.locations.appendLoss(output);
    task.outputLostMillis = clock.getActiveMillis();
    task.nextReason = AttemptReason.RERUN;
    if (output.worker.connected) {
      attempts.sendCancel(output.worker, output.id);
    }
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
      task.output.participant.outputs.remove(task.output);
      task.output.participant.storedBytes -= task.output.storedBytes;
      task.output.state = AttemptState.OUTPUT_LOST;
      task.output = null;
      task.stage.job.availableOutputCount--;
    }
  }
}
