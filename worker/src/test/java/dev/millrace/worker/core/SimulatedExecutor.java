package dev.millrace.worker.core;

import static dev.millrace.worker.core.WorkerInvariant.EXECUTOR_IS_PREPARED;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.JobKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An executor that checks its commands, and may hang or exit. */
final class SimulatedExecutor implements ExecutorStarter.Handle {
  final ExecutorSize size;
  final ExecutorStarter.Listener listener;

  private final EventSchedule schedule;
  private final SimulatedMachine machine;
  private final RandomLeader leader;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private String user = "";
  private boolean isReady;
  private boolean needsReplacement;
  private boolean isHung;
  private boolean isKilled;

  SimulatedExecutor(
      EventSchedule schedule,
      SimulatedMachine machine,
      RandomLeader leader,
      ExecutorSize size,
      ExecutorStarter.Listener listener) {
    this.schedule = schedule;
    this.machine = machine;
    this.leader = leader;
    this.size = size;
    this.listener = listener;
    threads.add(new SimulatedThread(schedule, machine, leader, this, 0));
  }

  @Override
  public void send(ExecutorCommand.Builder command) {
    EXECUTOR_IS_PREPARED.check(isReady, command);
    EXECUTOR_IS_PREPARED.check(!command.hasRunAttempt() || isInService(), command);
    if (command.hasBecomeUser()) {
      EXECUTOR_IS_PREPARED.check(user.isEmpty() && listJobs().isEmpty(), command);
      user = command.getBecomeUser().getName();
    }
    if (command.getThreadIndex() == threads.size()) {
      threads.add(new SimulatedThread(schedule, machine, leader, this, threads.size()));
    }
    threads.get(command.getThreadIndex()).handleCommand(command);
    long runningCount = threads.stream().filter(thread -> thread.countUsedSlots() > 0).count();
    WorkerInvariant.MEMORY_IS_BOUNDED.check(
        runningCount <= size.capacity() && threads.size() <= size.getMaxThreadCount(), command);
  }

  @Override
  public void kill() {
    if (!isKilled) {
      threads.forEach(SimulatedThread::recordExitCause);
    }
    isKilled = true;
  }

  @Override
  public boolean isSuspended() {
    return isHung && schedule.random.nextInt(4) == 0;
  }

  @Override
  public ByteString takeNativeOutput() {
    return ByteString.empty();
  }

  String getUser() {
    return user;
  }

  boolean isKilled() {
    return isKilled;
  }

  boolean isInService() {
    return !isKilled && !needsReplacement;
  }

  Set<JobKey> listJobs() {
    Set<JobKey> jobs = new HashSet<>();
    threads.forEach(thread -> jobs.addAll(thread.entryCounts.keySet()));
    return jobs;
  }

  long countUsedSlots() {
    return isKilled ? 0 : threads.stream().mapToLong(SimulatedThread::countUsedSlots).sum();
  }

  long countCancelledGroups() {
    return threads.stream().filter(SimulatedThread::hasOnlyCancelledMembers).count();
  }

  void advanceTime(long elapsedMillis) {
    threads.forEach(thread -> thread.advanceTime(elapsedMillis));
  }

  /** Returns how many slots its cancelled groups may still withhold from {@code queuedJob}. */
  long countWithheldSlots(JobKey queuedJob, long sameJobTimeoutMillis) {
    return threads.stream()
        .mapToLong(thread -> thread.countWithheldSlots(queuedJob, sameJobTimeoutMillis))
        .sum();
  }

  void sendReport(ExecutorReport report) {
    needsReplacement |= !report.getReplacementReason().isEmpty();
    listener.handleReport(report);
  }

  /** Delivers at most one event, and returns whether that was its exit. */
  boolean advanceExecutor() {
    threads.forEach(SimulatedThread::writeFiles);
    if ((isKilled && !schedule.drawFault(3)) || schedule.drawFault(30)) {
      kill();
      boolean isOutOfMemory = schedule.random.nextBoolean();
      listener.handleExit(3, isOutOfMemory ? "Terminating due to java.lang.OutOfMemoryError" : "");
      return true;
    }
    isHung |= schedule.drawFault(80);
    if (!isHung && !isReady) {
      isReady = true;
      sendReport(ExecutorReport.newBuilder().setReady(true).build());
    } else if (!isHung) {
      schedule.pickElement(threads).advanceThread();
    }
    return false;
  }
}
