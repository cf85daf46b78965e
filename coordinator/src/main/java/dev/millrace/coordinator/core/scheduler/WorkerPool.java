package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The connected workers, indexed by connection, host, health and free slots. */
final class WorkerPool {
  private static final long PROBLEM_DURATION_MILLIS = 60_000;
  private static final double MAX_AVOIDED_FRACTION = 0.12;

  /** Healthy workers with a free slot. */
  final HostIndex<Worker> idle = new HostIndex<>();

  /** Usable workers that have a problem and a free slot. */
  final SequencedSet<Worker> idleSuspects = new LinkedHashSet<>();

  final HostIndex<Worker> healthyByHost = new HostIndex<>();

  private final Outbox outbox;
  private final LogicalClock clock;
  private final Map<Long, Worker> byConnection = new HashMap<>();
  private final Map<String, Worker> byId = new LinkedHashMap<>();
  private final Set<Worker> healthy = new HashSet<>();
  private final Set<Worker> suspects = new HashSet<>();

  /** Ordered by expiry. */
  private final SequencedSet<Worker> withProblem = new LinkedHashSet<>();

  private int slotCount;

  WorkerPool(Outbox outbox, LogicalClock clock) {
    this.outbox = outbox;
    this.clock = clock;
  }

  @Nullable Worker findByConnection(long connectionId) {
    return byConnection.get(connectionId);
  }

  @Nullable Worker findById(String workerId) {
    return byId.get(workerId);
  }

  Collection<Worker> getWorkers() {
    return byId.values();
  }

  Set<Worker> getWorkersWithProblem() {
    return withProblem;
  }

  int getWorkerCount() {
    return byId.size();
  }

  int getHealthyCount() {
    return healthy.size();
  }

  int getSuspectCount() {
    return suspects.size();
  }

  int getSlotCount() {
    return slotCount;
  }

  void addWorker(Worker worker) {
    byConnection.put(worker.connectionId, worker);
    byId.put(worker.id, worker);
    slotCount += worker.slotCount;
    reindexHealth(worker);
  }

  void removeWorker(Worker worker) {
    worker.connected = false;
    byConnection.remove(worker.connectionId);
    byId.remove(worker.id);
    withProblem.remove(worker);
    slotCount -= worker.slotCount;
    reindexHealth(worker);
  }

  /**
   * Avoids a worker until it proves healthy or the problem expires, and returns true, unless too
   * many are avoided already: a problem that affects much of the cluster is not the workers' own.
   */
  boolean reportProblem(Worker worker, Worker.Problem problem) {
    if (worker.problem == null) {
      if (withProblem.size() >= MAX_AVOIDED_FRACTION * getWorkerCount()) {
        return false;
      }
      outbox.logWarning("Avoiding worker " + worker.id + ": " + problem.description);
    }
    worker.problem = problem;
    worker.problemExpiryMillis = clock.getActiveMillis() + PROBLEM_DURATION_MILLIS;
    withProblem.addLast(worker);
    reindexHealth(worker);
    return true;
  }

  /** Reports a kind of slowness, and returns whether the worker is avoided now. */
  boolean reportSlowness(Participant participant, Worker.Problem problem) {
    Worker worker = participant.worker;
    participant.slowShuffle |= problem == Worker.Problem.SLOW_SHUFFLE;
    if (worker.problem == problem || (worker.problem == null && healthy.size() > 1)) {
      reportProblem(worker, problem);
    }
    return worker.isSuspect();
  }

  /** Clears {@code problem} if it is the one that the worker has. */
  void clearProblem(Worker worker, Worker.Problem problem) {
    if (worker.problem == problem) {
      worker.problem = null;
      withProblem.remove(worker);
      reindexHealth(worker);
    }
  }

  void expireProblems() {
    while (!withProblem.isEmpty()
        && withProblem.getFirst().problemExpiryMillis <= clock.getActiveMillis()) {
      clearProblem(withProblem.getFirst(), requireNonNull(withProblem.getFirst().problem));
    }
  }

  /** Must follow each change of a worker's connected, draining, silent or problem field. */
  void reindexHealth(Worker worker) {
    setMembership(healthy, worker, worker.isHealthy());
    setMembership(suspects, worker, worker.isSuspect());
    healthyByHost.setMembership(worker.host, worker, worker.isHealthy());
    reindexLoad(worker);
  }

  /** Must follow each change of a worker's attempts. */
  void reindexLoad(Worker worker) {
    idle.setMembership(worker.host, worker, worker.hasFreeSlot() && worker.isHealthy());
    setMembership(
        idleSuspects, worker, worker.hasFreeSlot() && worker.isUsable() && !worker.isHealthy());
  }

  private static void setMembership(Set<Worker> set, Worker worker, boolean member) {
    if (member) {
      set.add(worker);
    } else {
      set.remove(worker);
    }
  }
}
