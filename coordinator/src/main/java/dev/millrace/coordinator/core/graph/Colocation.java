package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Worker;
import org.jspecify.annotations.Nullable;

/**
 * The one worker on which a job's tasks gather when fetches between workers keep failing, so that
 * the job ends even if no two workers can reach each other.
 */
public final class Colocation {
  private static final long MIN_PERIOD_MILLIS = 20_000;

  /** Tasks that refuse each other's workers would otherwise move it forever. */
  private static final int MAX_FORCED_MOVES = 4;

  private @Nullable Worker worker;
  private long periodMillis;
  private long expiryMillis;
  private int forcedMoveCount;

  Colocation() {}

  public @Nullable Worker getWorker() {
    return worker;
  }

  public void setWorker(@Nullable Worker newWorker) {
    worker = newWorker;
  }

  /** Follows a colocated {@code task}, which has started on {@code newWorker}. */
  public void followTask(Task task, Worker newWorker) {
    if (task.requiresOtherWorker() && worker != null && !worker.equals(newWorker)) {
      forcedMoveCount++;
    }
    worker = newWorker;
  }

  /** Returns whether a last attempt has to accept the worker, even if it has failed there. */
  boolean isPinned() {
    return forcedMoveCount >= MAX_FORCED_MOVES;
  }

  /** Returns whether {@code task} must run on the worker, provided that it is usable. */
  public boolean appliesTo(Task task, long nowMillis) {
    return task.isColocated() && nowMillis < expiryMillis;
  }

  /** Colocation applies for periods that double, so a healed network is soon used again. */
  public void addTask(Task task, long nowMillis) {
    task.markColocated();
    if (nowMillis >= expiryMillis) {
      periodMillis = Math.max(MIN_PERIOD_MILLIS, 2 * periodMillis);
      expiryMillis = nowMillis + periodMillis;
    }
  }
}
