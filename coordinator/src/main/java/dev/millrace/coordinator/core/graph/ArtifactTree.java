package dev.millrace.coordinator.core.graph;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.protocol.message.ShuffleSource;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Optional;
import java.util.Queue;

/**
 * Arranges a job's workers, in the order in which they join it, in a tree that relays artifacts.
 */
final class ArtifactTree {
  private static final int FAN_OUT = 4;

  /** Each worker appears once for each child that it can still take. */
  private final Queue<Worker> parents = new ArrayDeque<>();

  private int rootCount;

  /** Adds a worker and returns its parent, or nothing if the coordinator serves it. */
  Optional<ShuffleSource> addWorker(Worker worker) {
    while (!parents.isEmpty() && !parents.element().isHealthy()) {
      parents.remove();
    }
    Worker parent = rootCount < FAN_OUT ? null : parents.poll();
    rootCount += parent == null ? 1 : 0;
    parents.addAll(Collections.nCopies(FAN_OUT, worker));
    return Optional.ofNullable(parent).map(Worker::getSource);
  }
}
