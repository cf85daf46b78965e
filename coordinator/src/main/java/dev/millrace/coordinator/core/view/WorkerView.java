package dev.millrace.coordinator.core.view;

import org.jspecify.annotations.Nullable;

/**
 * A worker and its health.
 *
 * @param relativeSpeed 1 for a typical worker, 0.1 for one that takes ten times as long
 * @param problem why the scheduler avoids this worker
 */
public record WorkerView(
    String id,
    String host,
    int shufflePort,
    State state,
    int slotCount,
    int runningAttempts,
    int mapOutputs,
    long taskMemoryBytes,
    long freeDiskBytes,
    long lastHeartbeatEpochMillis,
    long succeededAttempts,
    long failedAttempts,
    double relativeSpeed,
    @Nullable String problem) {
  /** A worker's availability. */
  public enum State {
    HEALTHY,
    /** Slow, silent or failing; it is used only when no healthy worker can do the work. */
    SUSPECT,
    /** It gets no new attempts, but still runs some or holds map output that a job needs. */
    DRAINING,
    /** It can be stopped at no cost. */
    DRAINED,
    LOST
  }
}
