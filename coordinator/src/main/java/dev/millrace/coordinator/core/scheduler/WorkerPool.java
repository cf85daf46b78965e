package dev.millrace.coordinator.core.scheduler;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.protocol.message.CpuTimes;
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
  private static final double MAX_AVOIDED_FRACTION = 0.15;
  private static final double BUSY_SLOT_FRACTION = 0.85;

  /** Healthy workers with a free slot. */
  final HostIndex<Worker> idle = new HostIndex<>();

  /** Usable workers that have a problem and a free slot. */
  final SequencedSet<Worker> idleSuspects = new LinkedHashSet<>();

  /** Usable spare workers with a free slot. */
  final SequencedSet<Worker> idleSpares = new LinkedHashSet<>();

  final HostTable hosts;

  private final Outbox outbox;
  private final LogicalClock clock;
  private final Map<Long, Worker> byConnection = new HashMap<>();
  private final Map<String, Worker> byId = new LinkedHashMap<>();
  private final Set<Worker> healthy = new HashSet<>();
  private final Set<Worker> suspects = new HashSet<>();

  /** Ordered by expiry. */
  private final SequencedSet<Worker> withProblem = new LinkedHashSet<>();

  private int slotCount;
  private int activeWorkerCount;

  WorkerPool(Outbox outbox, LogicalClock clock) {
    this.outbox = outbox;
    this.clock = clock;
    hosts = new HostTable(clock);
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

  /** Returns the number of slots, without those of spare workers. */
  int getSlotCount() {
    return slotCount;
  }

  int getFailureDomainCount() {
    return hosts.hasComparableHosts() ? hosts.getHostCount() : byId.size();
  }

  /** Returns whether some of several hosts are suspect, restarting, or were lost recently. */
  boolean hasUnhealthyHosts() {
    return hosts.hasComparableHosts() && (!suspects.isEmpty() || hosts.hasLostOrRestartingHosts());
  }

  void recordCpuTimes(Worker reporter, CpuTimes times) {
    Host host = hosts.getHost(reporter);
    if (host.slotLimit.recordCpuTimes(
        times, host.slotCount, () -> needsSlots(host), clock.getActiveMillis())) {
      selectSpares(host);
    }
  }

  void addWorker(Worker worker) {
    byConnection.put(worker.connectionId, worker);
    byId.put(worker.id, worker);
    countActive(hosts.addWorker(worker), worker, 1);
    reindexHealth(worker);
  }

  void removeWorker(Worker worker) {
    worker.connected = false;
    byConnection.remove(worker.connectionId);
    byId.remove(worker.id);
    withProblem.remove(worker);
    Host host = hosts.getHost(worker);
    host.removeWorker(worker);
    countActive(host, worker, worker.spare ? 0 : -1);
    reindexHealth(worker);
    hosts.removeIfEmpty(host);
  }

  /**
   * Avoids a worker until it proves healthy or the problem expires, and returns true, unless too
   * many are avoided already: a problem that affects much of the cluster is not the workers' own.
   */
  boolean reportProblem(Worker worker, Worker.Problem problem) {
    if (worker.problem == null) {
      // Only other hosts' workers count, so the limit is exceeded by one host at most.
      long peerCount =
          hosts.getFailureDomain(worker).stream().filter(peer -> peer.problem != null).count();
      if (withProblem.size() - peerCount >= MAX_AVOIDED_FRACTION * activeWorkerCount) {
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
    participant.findings.add(problem);
    if (worker.problem == problem || (worker.problem == null && healthy.size() > 1)) {
      reportProblem(worker, problem);
    }
    return worker.isSuspect();
  }

  /** Ends the findings of a job that has ended, unless they repeat those of an earlier job. */
  void endFindings(Participant participant) {
    Worker worker = participant.worker;
    if (participant.findings.contains(Worker.Problem.SLOW_SHUFFLE)) {
      // No task probes a link, so the finding would otherwise idle the worker until it expires.
      clearProblem(worker, Worker.Problem.SLOW_SHUFFLE);
    }
    if (participant.findings.contains(Worker.Problem.SLOW)) {
      // One job may have seen only JIT compilation, and short jobs never probe a suspect.
      if (worker.recentlySlowUntilMillis <= clock.getActiveMillis()
          && !worker.hasFinding(Worker.Problem.SLOW)) {
        clearProblem(worker, Worker.Problem.SLOW);
      }
      worker.recentlySlowUntilMillis = clock.getActiveMillis() + PROBLEM_DURATION_MILLIS;
    }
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
    hosts.expireHistory();
    while (!withProblem.isEmpty()
        && withProblem.getFirst().problemExpiryMillis <= clock.getActiveMillis()) {
      clearProblem(withProblem.getFirst(), requireNonNull(withProblem.getFirst().problem));
    }
  }

  /** Must follow each change of a worker's connected, draining, silent or problem field. */
  void reindexHealth(Worker worker) {
    reindexWorker(worker);
    selectSpares(hosts.getHost(worker));
  }

  private void reindexWorker(Worker worker) {
    setMembership(healthy, worker, worker.isHealthy());
    setMembership(suspects, worker, worker.isSuspect());
    hosts.reindexWorker(worker);
    reindexLoad(worker);
  }

  /** Must follow each change of a worker's attempts. */
  void reindexLoad(Worker worker) {
    idle.setMembership(worker.host, worker, worker.hasFreeSlot() && worker.isHealthy());
    boolean isAvailable = worker.hasFreeSlot() && worker.isUsable();
    setMembership(idleSuspects, worker, isAvailable && !worker.spare && worker.problem != null);
    setMembership(idleSpares, worker, isAvailable && worker.spare);
  }

  /** Keeps the same workers active as far as possible, because their executors are warm. */
  private void selectSpares(Host host) {
    if (host.activeSlotCount == host.slotCount
        && host.slotCount <= host.slotLimit.getLimit(host.slotCount)) {
      return;
    }
    int selectedSlotCount = 0;
    for (Worker worker : host.workers) {
      boolean spare = selectedSlotCount >= host.slotLimit.getLimit(host.slotCount);
      if (!worker.draining && (worker.problem == null || worker.problem.isSlowness())) {
        selectedSlotCount += worker.slotCount;
      }
      if (spare != worker.spare) {
        worker.spare = spare;
        countActive(host, worker, spare ? -1 : 1);
        reindexWorker(worker);
      }
    }
  }

  private void countActive(Host host, Worker worker, int change) {
    activeWorkerCount += change;
    slotCount += change * worker.slotCount;
    host.activeSlotCount += change * worker.slotCount;
  }

  /** More reducers would not speed up fetches that wait for maps or for the network. */
  private boolean needsSlots(Host host) {
    long workingCount =
        hosts.healthyWorkers.getElements(host.name).stream()
            .flatMap(worker -> worker.attempts.stream())
            .filter(
                attempt ->
                    !attempt.task.stage.pending.isEmpty()
                        && !attempt.job.fetchingReducers.contains(attempt))
            .count();
    return workingCount >= BUSY_SLOT_FRACTION * host.activeSlotCount;
  }

  private static void setMembership(Set<Worker> set, Worker worker, boolean member) {
    if (member) {
      set.add(worker);
    } else {
      set.remove(worker);
    }
  }
}
