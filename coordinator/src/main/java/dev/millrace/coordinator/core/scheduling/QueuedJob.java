package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.Stopwatch;
import dev.millrace.coordinator.core.state.LogicalClock;

/**
 * The scheduling state of one job that persists between passes.
 *
 * @param age runs since its first attempt started
 * @param slotWait runs since it has had a task to start and has started none
 * @param localityWait runs since it first declined a slot after its last start beside its input
 * @param reducerWait runs since the first of its reducers that wait for maps could have started
 */
record QueuedJob(
    Stopwatch age,
    Stopwatch slotWait,
    Stopwatch localityWait,
    Stopwatch reducerWait,
    ReplicaAdvisor replicas) {
  QueuedJob(LogicalClock clock) {
    this(
        new Stopwatch(clock),
        new Stopwatch(clock),
        new Stopwatch(clock),
        new Stopwatch(clock),
        new ReplicaAdvisor());
  }
}
