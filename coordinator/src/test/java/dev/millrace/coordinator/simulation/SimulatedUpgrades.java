package dev.millrace.coordinator.simulation;

import dev.millrace.protocol.log.LogRecord;
import java.util.List;

/** Switches between two builds, one node at a time. */
final class SimulatedUpgrades {
  static final List<String> BUILD_IDS = List.of("", "other");
  private static final int MAX_UPGRADE_COUNT = 3;

  private final Simulation simulation;
  private final EventLoop loop;
  private final Scenario.Upgrades kind;
  private int upgradeCount;

  SimulatedUpgrades(Simulation simulation, Scenario.Upgrades kind) {
    this.simulation = simulation;
    this.kind = kind;
    loop = simulation.loop;
  }

  /** Returns the build of a process that starts now. */
  String getInstalledBuildId() {
    return BUILD_IDS.get(upgradeCount % BUILD_IDS.size());
  }

  /** Maps give different results under different task code. */
  String getTaskCodeId(String buildId) {
    return kind == Scenario.Upgrades.SAME_TASK_CODE ? "same" : buildId;
  }

  /** {@code damagedStagingCount} is that of the job which {@code record} restarts. */
  void onRecordEmitted(LogRecord record, int damagedStagingCount) {
    int recomputationCount = record.getJobRestarted().getRecomputationCount();
    Invariant.P4_COMMITTED_TASKS_ARE_NOT_RERUN.check(
        (upgradeCount > 0 && kind == Scenario.Upgrades.OTHER_TASK_CODE)
            || !record.hasJobRestarted()
            || (recomputationCount > 0 && !record.getJobRestarted().getIsRestarted()),
        () -> "a job was restarted without an upgrade of the task code");
    Invariant.P4_COMMITTED_TASKS_ARE_NOT_RERUN.check(
        recomputationCount <= damagedStagingCount,
        () -> "a job was recomputed without a damaged stage");
    double rate =
        switch (record.getBodyCase()) {
          case WINNER_CHOSEN -> 0.05;
          case STAGE_STARTED, COMMIT_DECIDED, JOB_RESTARTED -> 0.3;
          default -> 0;
        };
    if (kind != Scenario.Upgrades.NONE
        && upgradeCount < MAX_UPGRADE_COUNT
        && loop.drawBoolean(rate)) {
      upgradeCount++;
      simulation.countEvent("upgrades");
      simulation.coordinators.forEach(
          coordinator -> loop.scheduleAction(loop.drawMillis(1, 2_000), coordinator::crash));
      simulation.workers.forEach(
          worker -> loop.scheduleAction(loop.drawMillis(1, 8_000), () -> restartWorker(worker)));
    }
  }

  private static void restartWorker(SimulatedWorker worker) {
    if (worker.process.isAlive()) {
      worker.killProcess();
      worker.startProcess();
    }
  }
}
