package dev.millrace.worker.core;

import static dev.millrace.worker.core.WorkerInvariant.INVENTORY_MATCHES_FILES;
import static dev.millrace.worker.core.WorkerInvariant.NOTHING_LEAKS;
import static dev.millrace.worker.core.WorkerInvariant.REGISTRATION_MATCHES_REPORTS;
import static java.util.stream.Collectors.toSet;

import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptGroup;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.DiskActivity;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.Register;
import dev.millrace.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a {@link WorkerCore} in seeded interleavings of commands, reconnections, executor faults and
 * delayed disk actions, and checks each {@link WorkerInvariant}. The properties {@code
 * worker.firstSeed} and {@code worker.seedCount} select the seeds.
 */
final class WorkerSimulationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invariantsHoldUnderRandomFaults(boolean failedDiskHangs) {
    runSeeds(failedDiskHangs, /* sameJobTimeoutMillis= */ 10_000);
  }

  @Test
  @ExpectedFailure(bug = "cancelled-attempt-delays-own-job", message = "NO_IDLE_SLOT")
  void aCancelledGroupDelaysItsOwnJobNoLongerThanOthers() {
    runSeeds(/* failedDiskHangs= */ false, /* sameJobTimeoutMillis= */ 300);
  }

  @Test
  void aGroupThatStopsAfterItsCancelTimeoutFreesItsSlot() {
    new Simulation(9799, /* failedDiskHangs= */ false, 10_000).runWorker();
    new Simulation(9799, /* failedDiskHangs= */ true, 10_000).runWorker();
  }

  private static void runSeeds(boolean failedDiskHangs, long sameJobTimeoutMillis) {
    int firstSeed = Integer.getInteger("worker.firstSeed", 0);
    int endSeed = firstSeed + Integer.getInteger("worker.seedCount", 5000);
    for (int seed = firstSeed; seed < endSeed; seed++) {
      try {
        new Simulation(seed, failedDiskHangs, sameJobTimeoutMillis).runWorker();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  private static final class Simulation implements ExecutorStarter {
    private static final int MAX_RECOVERY_SECONDS = 1000;

    private final EventTime time = new EventTime();
    private final List<SimulatedExecutor> executors = new ArrayList<>();
    private final EventSchedule schedule;
    private final SimulatedMachine machine;
    private final WorkerCore core;
    private final RandomLeader leader;

    Simulation(int seed, boolean failedDiskHangs, long sameJobTimeoutMillis) {
      schedule = new EventSchedule(seed);
      Register identity =
          Register.newBuilder()
              .setSlotCount(schedule.random.nextInt(1, 5))
              .setTaskMemoryBytes(RandomLeader.SLOT_BYTES)
              .setIsolatesUsers(schedule.random.nextBoolean())
              .build();
      machine = new SimulatedMachine(schedule, identity.getIsolatesUsers(), failedDiskHangs);
      core = new WorkerCore(identity, new Environment(time, machine, this, machine, machine));
      leader = new RandomLeader(schedule, identity, core, executors);
      leader.sameJobTimeoutMillis = sameJobTimeoutMillis;
    }

    @Override
    public Handle startExecutor(ExecutorSize size, Listener listener) {
      executors.add(new SimulatedExecutor(schedule, machine, leader, size, listener));
      return executors.getLast();
    }

    void runWorker() {
      core.startExecutors();
      leader.registerWorker();
      List<Runnable> steps = listWeightedSteps();
      for (int count = schedule.random.nextInt(1000); count > 0; count--) {
        time.setNanos(time.getNanos() + schedule.random.nextInt(5_000_000));
        schedule.pickElement(steps).run();
        checkRegistration();
        checkMemory();
      }
      schedule.stopFaults();
      runUntilIdle();
      List.copyOf(leader.activeJobs).forEach(leader::removeJob);
      runUntilIdle();
      NOTHING_LEAKS.checkEqual(machine.directories, Set.of());
    }

    /** Each seed has its own speeds, so that some starve the disk and others the executors. */
    private List<Runnable> listWeightedSteps() {
      List<Runnable> steps = new ArrayList<>();
      steps.add(this::injectFault);
      steps.add(leader::registerIfClosed);
      steps.add(() -> sendHeartbeat(schedule.pickElement(List.of(200, 200, 5000))));
      for (Runnable step :
          List.<Runnable>of(
              leader::sendRandomCommand,
              schedule::deliverEvent,
              machine::advanceDiskQueue,
              () -> advanceExecutor(schedule.pickElement(executors)))) {
        for (int weight = 1 << schedule.random.nextInt(1, 6); weight > 0; weight--) {
          steps.add(step);
        }
      }
      return List.copyOf(steps);
    }

    private void injectFault() {
      if (schedule.drawFault(3)) {
        leader.registerWorker();
      } else if (schedule.drawFault(10) && machine.failFirstDisk()) {
        schedule.addEvent(core::handleHomeChange);
      } else {
        machine.loseOutput();
      }
    }

    private void advanceExecutor(SimulatedExecutor executor) {
      if (executor.advanceExecutor()) {
        executors.remove(executor);
      }
    }

    private void sendHeartbeat(int elapsedMillis) {
      executors.forEach(executor -> executor.advanceTime(elapsedMillis));
      time.setNanos(time.getNanos() + elapsedMillis * 1_000_000L);

      core.sendHeartbeat(elapsedMillis, 0, DiskActivity.getDefaultInstance());
    }

    private void runUntilIdle() {
      for (int seconds = 0; seconds < MAX_RECOVERY_SECONDS; seconds++) {
        List.copyOf(executors).forEach(this::advanceExecutor);
        boolean hasEndedAll =
            leader.runningAttempts.isEmpty()
                && executors.stream().allMatch(SimulatedExecutor::isInService)
                && executors.stream().allMatch(executor -> executor.countCancelledGroups() == 0);
        sendHeartbeat(1000);
        while (schedule.deliverEvent() || machine.advanceDiskQueue() || leader.registerIfClosed()) {
          checkRegistration();
        }
        if (hasEndedAll) {
          break;
        }
      }
      WorkerInvariant.ENDED_EXACTLY_ONCE.checkEqual(leader.runningAttempts, Set.of());
      NOTHING_LEAKS.check(
          executors.stream().allMatch(executor -> executor.countCancelledGroups() == 0),
          "an executor still runs a cancelled group");
      WorkerInvariant.ENDED_EXACTLY_ONCE.checkEqual(leader.requestedFiles, Set.of());
      WorkerInvariant.DEFINED_JOB_IS_SERVED.checkEqual(
          Set.copyOf(leader.requestRegistration().getJobsList()), leader.activeJobs);
      INVENTORY_MATCHES_FILES.checkEqual(
          machine.servedOutputs.keySet(),
          leader.finishedAttempts.stream().filter(leader::hasMapOutput).collect(toSet()));
      NOTHING_LEAKS.checkEqual(machine.files, Set.copyOf(machine.servedOutputs.values()));
      INVENTORY_MATCHES_FILES.check(
          machine.inventoriedFiles.containsAll(machine.files), machine.files);
      NOTHING_LEAKS.checkEqual(machine.servedJobs.keySet(), leader.activeJobs);
      for (SimulatedExecutor executor : executors) {
        Set<JobKey> jobs = executor.listJobs();
        NOTHING_LEAKS.check(leader.activeJobs.containsAll(jobs), jobs);
      }
    }

    private void checkMemory() {
      WorkerInvariant.MEMORY_IS_BOUNDED.check(
          executors.stream().filter(SimulatedExecutor::isInService).count()
              <= 2 * leader.identity.getSlotCount() + 3,
          executors);
    }

    private void checkRegistration() {
      Register registration = leader.requestRegistration();
      REGISTRATION_MATCHES_REPORTS.checkEqual(
          Set.copyOf(registration.getRunningList()), leader.runningAttempts);
      REGISTRATION_MATCHES_REPORTS.checkEqual(
          registration.getFinishedList().stream().map(AttemptEnded::getAttempt).collect(toSet()),
          leader.finishedAttempts);
      REGISTRATION_MATCHES_REPORTS.checkEqual(
          registration.getGroupsList().stream().map(AttemptGroup::getMembersList).collect(toSet()),
          leader.listGroups(leader.runningAttempts).stream()
              .filter(group -> group.size() > 1)
              .collect(toSet()));
      registration.getJobsList().forEach(machine::checkServed);
      for (AttemptId attempt : leader.finishedAttempts) {
        INVENTORY_MATCHES_FILES.check(
            !leader.hasMapOutput(attempt)
                || machine.files.contains(machine.servedOutputs.get(attempt)),
            attempt);
      }
    }
  }
}
