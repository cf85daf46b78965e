package dev.millrace.coordinator.simulation;

import dev.millrace.storage.StoragePath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Draws each run's kinds and rates of faults, and injects them until {@link #stopFaults}. */
final class SimulatedFaults {
  private final Simulation simulation;
  private final EventLoop loop;
  private final Scenario scenario;
  private final double storageErrorRate;
  private final double stepFaultRate;
  private final double storageStallRate;
  private final double messageLossRate;
  private final double messageStallRate;
  private final double duplicationRate;
  private final double workerFaultRate;
  private final double fileDamageRate;
  private final List<Runnable> enabledFaults = new ArrayList<>();
  private final Map<String, SimulatedWorker.Disk> oldDisks = new HashMap<>();
  private boolean active;
  private int storageStepCount;
  private long outageEndMillis;

  SimulatedFaults(Simulation simulation, Scenario scenario) {
    this.simulation = simulation;
    this.scenario = scenario;
    loop = simulation.loop;
    active = scenario.randomFaults();
    storageErrorRate = loop.drawRate(0.02);
    stepFaultRate = loop.drawRate(0.008);
    storageStallRate = loop.drawRate(0.02);
    messageLossRate = loop.drawRate(0.01);
    messageStallRate = loop.drawRate(0.05);
    duplicationRate = loop.drawRate(0.3);
    workerFaultRate = loop.drawRate(0.2);
    fileDamageRate = loop.drawRate(0.3);
    List<Runnable> clusterFaults =
        List.of(
            () -> loop.drawElement(simulation.coordinators).crash(),
            () -> loop.drawElement(simulation.coordinators).suspectLeader(),
            () ->
                loop.drawElement(simulation.coordinators)
                    .process
                    .pause(loop.drawMillis(200, 15_000)),
            () -> outageEndMillis = loop.getMillis() + loop.drawMillis(20, 3_000));
    List<Consumer<SimulatedWorker>> workerFaults =
        List.of(
            this::restartWorker,
            SimulatedWorker::disconnect,
            worker -> worker.process.pause(loop.drawMillis(200, 20_000)),
            worker -> oldDisks.put(worker.id, worker.disk.copy()),
            worker -> worker.slowdown = loop.drawBoolean(0.7) ? 10 : 1,
            worker -> worker.inboundShuffleBlocked ^= true,
            worker -> worker.outboundShuffleBlocked ^= true,
            worker -> worker.disk.finished().keySet().removeIf(_ -> loop.drawBoolean(0.5)));
    clusterFaults.stream().filter(_ -> loop.drawBoolean(0.5)).forEach(enabledFaults::add);
    workerFaults.stream()
        .filter(_ -> loop.drawBoolean(0.6))
        .forEach(
            fault ->
                enabledFaults.add(
                    () -> {
                      for (int count = loop.random.nextInt(1 + scenario.workerCount() / 20);
                          count >= 0;
                          count--) {
                        fault.accept(loop.drawElement(simulation.workers));
                      }
                    }));
    scheduleNextFault(loop.drawMillis(200, 3_000));
  }

  boolean isActive() {
    return active;
  }

  int getStorageStepCount() {
    return storageStepCount;
  }

  /**
   * Ends the injection of new faults. Some runs keep their shuffle partitions and slow workers
   * forever, and some keep only one worker with the slots for one task.
   */
  void stopFaults() {
    boolean small = active && scenario.workerCount() < 10;
    active = false;
    if (!small || loop.drawBoolean(0.7)) {
      for (SimulatedWorker worker : simulation.workers) {
        worker.slowdown = 1;
        worker.inboundShuffleBlocked = false;
        worker.outboundShuffleBlocked = false;
      }
    }
    if (small && loop.drawBoolean(0.2)) {
      simulation.workers.forEach(SimulatedWorker::killProcess);
      SimulatedWorker survivor =
          Objects.requireNonNullElseGet(
              simulation.lastingFaults.getHealthyWorker(),
              () -> loop.drawElement(simulation.workers));
      survivor.slotCount = simulation.getMaxSlotsPerTask();
      survivor.startProcess();
    } else {
      simulation.workers.stream()
          .filter(worker -> !worker.process.isAlive())
          .forEach(SimulatedWorker::startProcess);
    }
  }

  /** May crash or pause {@code process}, and returns the latency of its storage step. */
  long onStorageStep(SimulatedProcess process) {
    Scenario.StepFault fault = Scenario.StepFault.NONE;
    if (storageStepCount++ == scenario.stepIndex()) {
      fault = scenario.stepFault();
    } else if (drawFault(stepFaultRate)) {
      fault = loop.drawElement(List.of(Scenario.StepFault.values()));
    }
    switch (fault) {
      case NONE -> {}
      case CRASH ->
          simulation.coordinators.stream()
              .filter(coordinator -> coordinator.process.equals(process))
              .forEach(SimulatedCoordinator::crash);
      case PAUSE -> process.pause(loop.drawMillis(1_500, 15_000));
      case POWER_LOSS -> {
        simulation.countEvent("power losses");
        loop.traceEvent("storage", "loses power", "");
        simulation.coordinators.forEach(SimulatedCoordinator::crash);
        simulation.files.losePower(loop.random);
      }
    }
    if (drawFault(storageStallRate)) {
      if (loop.drawBoolean(0.5)) {
        loop.drawElement(simulation.coordinators).suspectLeader();
      }
      return loop.drawMillis(100, 8_000);
    }
    return Math.max(0, loop.random.nextInt(-3, 4));
  }

  /** May delete, truncate or corrupt a finished attempt's file. */
  void onOutputStaged(SimulatedJob job, int taskIndex, StoragePath file) {
    if (drawFault(fileDamageRate)) {
      job.checker.damagedTasks.set(taskIndex);
      if (loop.drawBoolean(0.5)) {
        simulation.countEvent("truncated staged files");
        simulation.files.findNode(file).truncateContent();
      } else {
        simulation.files.deleteNode(file);
      }
    } else if (drawFault(fileDamageRate / 4)) {
      job.checker.damagedTasks.set(taskIndex);
      simulation.countEvent("corrupt staged files");
      simulation.files.findNode(file).corruptContent();
    }
  }

  boolean isStorageDown() {
    return loop.getMillis() < outageEndMillis;
  }

  boolean drawStorageError() {
    return drawFault(storageErrorRate);
  }

  boolean drawMessageLoss() {
    return drawFault(messageLossRate);
  }

  boolean drawDuplication() {
    return drawFault(duplicationRate);
  }

  boolean drawWorkerFault() {
    return drawFault(workerFaultRate);
  }

  long drawNetworkDelayMillis() {
    return drawFault(messageStallRate) ? loop.drawMillis(10, 4_000) : loop.random.nextInt(1, 5);
  }

  private boolean drawFault(double rate) {
    return active && loop.drawBoolean(rate);
  }

  private void scheduleNextFault(long maxGapMillis) {
    loop.scheduleAction(
        loop.random.nextLong(maxGapMillis),
        () -> {
          if (active && !enabledFaults.isEmpty()) {
            loop.drawElement(enabledFaults).run();
            scheduleNextFault(maxGapMillis);
          }
        });
  }

  private void restartWorker(SimulatedWorker worker) {
    if (!worker.process.isAlive()) {
      return;
    }
    simulation.countEvent("worker crashes");
    worker.killProcess();
    worker.disk =
        loop.drawElement(
            List.of(
                worker.disk,
                new SimulatedWorker.Disk(),
                oldDisks.getOrDefault(worker.id, worker.disk).copy()));
    loop.scheduleAction(
        loop.drawMillis(10, 10_000),
        () -> {
          if (active) {
            worker.startProcess();
          }
        });
  }
}
