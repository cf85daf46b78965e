package dev.millrace.coordinator.simulation;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.TaskKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Faults that never end: broken hosts, full disks, small heaps, partitions between workers, and
 * churn with and without notice. They spare one worker, apart from partitions, so every job must
 * still finish.
 */
final class LastingFaults {
  private static final List<FailureCause> CAUSES =
      List.of(
          FailureCause.USER_CODE,
          FailureCause.EXECUTOR_EXIT,
          FailureCause.RESOURCE_ERROR,
          FailureCause.STORAGE_REFUSED,
          FailureCause.PATH_NOT_SHARED,
          FailureCause.WORKER_FAULT);
  private static final List<Set<TaskKind>> KIND_SETS =
      List.of(Set.of(TaskKind.MAP), Set.of(TaskKind.REDUCE), Set.of(TaskKind.MAP, TaskKind.REDUCE));

  private record Breakage(FailureCause cause, Set<TaskKind> kinds) {}

  private final Simulation simulation;
  private final EventLoop loop;
  private final Map<SimulatedWorker, Breakage> breakages = new HashMap<>();
  private final Map<SimulatedWorker, Integer> zones = new HashMap<>();
  private @Nullable SimulatedWorker healthyWorker;
  private boolean isOneWay;
  private boolean hasHandovers;

  /**
   * Other faults can keep it from registering, and no leader waits for a worker that none has seen.
   */
  private boolean isHealthyWorkerKnown;

  LastingFaults(Simulation simulation) {
    this.simulation = simulation;
    loop = simulation.loop;
  }

  /** Requires workers that have not registered yet. */
  void scheduleFaults(Scenario.LastingFaultSet faultSet) {
    hasHandovers = faultSet == Scenario.LastingFaultSet.WITH_HANDOVERS;
    healthyWorker = loop.drawElement(simulation.workers);
    isHealthyWorkerKnown = !simulation.faults.isActive();
    double brokenRate = drawShare();
    double smallRate = drawShare();
    double churnRate = drawShare();
    long breakMillis = loop.drawBoolean(0.5) ? 0 : loop.drawMillis(500, 10_000);
    for (SimulatedWorker worker : simulation.workers) {
      if (hasHandovers && loop.drawBoolean(0.2)) {
        worker.freeDiskBytes = 0; // Its shuffle files are evicted.
      }
      if (worker.equals(healthyWorker)) {
        continue;
      }
      if (loop.drawBoolean(smallRate)) {
        worker.slotMemoryBytes >>= 1 + loop.random.nextInt(3);
        breakages.put(worker, new Breakage(FailureCause.MEMORY_LIMIT, loop.drawElement(KIND_SETS)));
      } else if (loop.drawBoolean(brokenRate)) {
        var breakage = new Breakage(loop.drawElement(CAUSES), loop.drawElement(KIND_SETS));
        loop.scheduleAction(breakMillis, () -> breakages.put(worker, breakage));
      }
      if (loop.drawBoolean(churnRate)) {
        scheduleReplacement(worker, loop.drawMillis(2_000, 20_000));
      }
    }
    isOneWay = loop.drawBoolean(0.5);
    for (int count = loop.random.nextInt(-2, 4); count > 0; count--) {
      loop.scheduleAction(loop.drawMillis(1, 40_000), this::drawZones);
    }
  }

  /** Returns null in a run without lasting faults. */
  @Nullable SimulatedWorker getHealthyWorker() {
    return healthyWorker;
  }

  @Nullable FailureCause findFailure(SimulatedWorker worker, AttemptId attempt) {
    isHealthyWorkerKnown |= worker.equals(healthyWorker);
    Breakage breakage = isHealthyWorkerKnown ? breakages.get(worker) : null;
    if (breakage == null || !breakage.kinds.contains(attempt.getKind())) {
      return null;
    }
    simulation.countEvent("lasting " + breakage.cause);
    return breakage.cause;
  }

  boolean blocksFetch(SimulatedWorker worker, SimulatedWorker source) {
    int difference = zones.getOrDefault(worker, 0) - zones.getOrDefault(source, 0);
    return isOneWay ? difference > 0 : difference != 0;
  }

  private double drawShare() {
    return loop.drawElement(List.of(0.0, 0.0, 0.3, 0.7, 1.0));
  }

  private void drawZones() {
    simulation.countEvent("partitions");
    int zoneCount = 2 + loop.random.nextInt(2);
    simulation.workers.forEach(worker -> zones.put(worker, loop.random.nextInt(zoneCount)));
  }

  private void replaceWorker(SimulatedWorker worker) {
    simulation.countEvent("replaced workers");
    worker.killProcess();
    worker.disk = new SimulatedWorker.Disk();
    worker.startProcess();
  }

  private void scheduleReplacement(SimulatedWorker worker, long lifetimeMillis) {
    loop.scheduleAction(
        loop.drawMillis(lifetimeMillis / 2, lifetimeMillis),
        () -> {
          if (hasHandovers && worker.process.isAlive() && loop.drawBoolean(0.5)) {
            worker.startDecommission(loop.drawMillis(10, 10_000), () -> replaceWorker(worker));
          } else if (worker.process.isAlive()) {
            replaceWorker(worker);
          }
          scheduleReplacement(worker, lifetimeMillis);
        });
  }
}
