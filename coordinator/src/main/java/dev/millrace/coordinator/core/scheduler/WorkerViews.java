package dev.millrace.coordinator.core.scheduler;

import dev.millrace.coordinator.core.view.WorkerView;
import org.jspecify.annotations.Nullable;

/** Builds the views of workers. */
final class WorkerViews {
  private WorkerViews() {}

  static WorkerView describeWorker(Worker worker) {
    int outputCount =
        worker.participants.stream().mapToInt(participant -> participant.outputs.size()).sum();
    WorkerView.State state;
    if (worker.draining) {
      state =
          worker.attempts.isEmpty() && outputCount == 0
              ? WorkerView.State.DRAINED
              : WorkerView.State.DRAINING;
    } else {
      state = worker.isSuspect() ? WorkerView.State.SUSPECT : WorkerView.State.HEALTHY;
    }
    String problem = worker.problem == null ? null : worker.problem.description;
    return buildView(
        worker, state, outputCount, worker.silent ? "its heartbeats have stopped" : problem);
  }

  static WorkerView describeLostWorker(Worker worker, String cause) {
    return buildView(worker, WorkerView.State.LOST, 0, cause);
  }

  private static WorkerView buildView(
      Worker worker, WorkerView.State state, int outputCount, @Nullable String problem) {
    return new WorkerView(
        worker.id,
        worker.host,
        worker.source.getPort(),
        state,
        worker.slotCount,
        Math.min(worker.attempts.size(), worker.slotCount),
        outputCount,
        worker.taskMemoryBytes,
        worker.freeDiskBytes,
        worker.lastHeardEpochMillis,
        worker.succeededCount,
        worker.failedCount,
        1 / worker.slowdown,
        problem);
  }
}
