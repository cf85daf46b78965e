package dev.millrace.worker.core;

import static dev.millrace.worker.core.WorkerInvariant.EXECUTOR_IS_PREPARED;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptProgress;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.protocol.message.LocationDelta;
import dev.millrace.protocol.message.RunAttempt;
import dev.millrace.protocol.message.TaskKind;
import dev.millrace.worker.disk.JobPaths;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A task thread that checks its commands, and may fail, hang or ask to be replaced. */
final class SimulatedThread {
  /** The length of the location list of each job that it knows. */
  final Map<JobKey, Integer> entryCounts = new HashMap<>();

  private final EventSchedule schedule;
  private final SimulatedMachine machine;
  private final RandomLeader leader;
  private final SimulatedExecutor executor;
  private final int threadIndex;
  private final Set<AttemptId> cancelledMembers = new HashSet<>();

  /** Those without an outcome. The ones before {@link #current} are syncing. */
  private final List<AttemptId> members = new ArrayList<>();

  private AttemptId current = AttemptId.getDefaultInstance();
  private @Nullable RunAttempt running;
  private boolean hasStartedAttempt;
  private long cancelledMillis;
  private long slotCount;
  private boolean isHung;
  private boolean hasFetched;
  private boolean isSlotLent;
  private boolean owesLoanAnswer;

  SimulatedThread(
      EventSchedule schedule,
      SimulatedMachine machine,
      RandomLeader leader,
      SimulatedExecutor executor,
      int threadIndex) {
    this.schedule = schedule;
    this.machine = machine;
    this.leader = leader;
    this.executor = executor;
    this.threadIndex = threadIndex;
  }

  void handleCommand(ExecutorCommand.Builder command) {
    switch (command.getBodyCase()) {
      case DEFINE_JOB -> entryCounts.put(command.getDefineJob().getJob(), 0);
      case REMOVE_JOB -> entryCounts.remove(command.getRemoveJob());
      case RESET_LOCATIONS -> entryCounts.put(command.getResetLocations(), 0);
      case LOCATION_DELTA -> {
        LocationDelta delta = command.getLocationDelta();
        EXECUTOR_IS_PREPARED.checkEqual(
            delta.getFirstEntryIndex(), entryCounts.getOrDefault(delta.getJob(), -1));
        entryCounts.merge(delta.getJob(), delta.getEntriesCount(), Integer::sum);
      }
      case RUN_ATTEMPT -> acceptAttempt(command.getRunAttempt());
      case CANCEL_ATTEMPT -> cancelledMembers.add(command.getCancelAttempt());
      case RELEASE_MEMORY -> EXECUTOR_IS_PREPARED.check(running == null, command);
      case LENDS_SLOT -> {
        isSlotLent = command.getLendsSlot() && !hasFetched;
        owesLoanAnswer = command.getLendsSlot();
      }
      default -> {}
    }
  }

  /** Returns the slots whose memory its user code may be using, unless it is cancelled. */
  long countUsedSlots() {
    return running == null || isSlotLent || hasOnlyCancelledMembers() ? 0 : slotCount;
  }

  boolean hasOnlyCancelledMembers() {
    return !members.isEmpty() && cancelledMembers.containsAll(members);
  }

  void advanceTime(long elapsedMillis) {
    cancelledMillis += hasOnlyCancelledMembers() ? elapsedMillis : 0;
  }

  /** Returns how many slots its cancelled group may still withhold from {@code queuedJob}. */
  long countWithheldSlots(JobKey queuedJob, long sameJobTimeoutMillis) {
    long timeoutMillis =
        current.getJob().equals(queuedJob) && !executor.size.isShared()
            ? sameJobTimeoutMillis
            : 300;
    return hasOnlyCancelledMembers() && cancelledMillis < timeoutMillis ? slotCount : 0;
  }

  void writeFiles() {
    RunAttempt attempt = running;
    if (attempt != null && hasStartedAttempt) {
      AttemptId id = attempt.getStart().getAttempt();
      machine.files.add(getPaths(attempt).getScratchDirectory(id));
      if (leader.hasMapOutput(id)) {
        machine.files.add(getPaths(attempt).getUnfinishedOutputFile(id));
      }
    }
  }

  /** Delivers at most one event. */
  void advanceThread() {
    RunAttempt attempt = running;
    isHung |= attempt != null && schedule.drawFault(80);
    if (isHung) {
      return;
    }
    if (!hasStartedAttempt && schedule.drawFault(15)) {
      dropGroup();
      isHung = true;
      sendReport(ExecutorReport.newBuilder().setReplacementReason("a leak"));
    } else if (attempt != null && owesLoanAnswer) {
      owesLoanAnswer = false;
      sendReport(ExecutorReport.newBuilder().setHasLentSlot(isSlotLent));
    } else if (attempt != null && hasStartedAttempt) {
      advanceGroup();
    } else if (attempt != null
        && executor.size.isShared()
        && leader.statefulJobs.contains(current.getJob())) {
      dropGroup();
      sendReport(ExecutorReport.newBuilder().setNeedsOwnExecutor(true));
    } else {
      hasStartedAttempt = attempt != null;
    }
  }

  private void dropGroup() {
    running = null;
    if (!executor.isKilled()) {
      members.clear();
    }
  }

  private void sendReport(ExecutorReport.Builder report) {
    executor.sendReport(report.setThreadIndex(threadIndex).build());
  }

  private void acceptAttempt(RunAttempt attempt) {
    AttemptId id = attempt.getStart().getAttempt();
    DefineJob job = leader.getDefinition(id.getJob());
    members.clear();
    attempt.getMembersList().forEach(member -> members.add(member.getAttempt()));
    members.forEach(leader::checkNotCancelled);
    EXECUTOR_IS_PREPARED.check(running == null && entryCounts.containsKey(id.getJob()), attempt);
    EXECUTOR_IS_PREPARED.check(
        machine.directories.contains(getPaths(attempt).directory()), attempt);
    EXECUTOR_IS_PREPARED.check(
        !executor.size.isShared() || job.getProgram().getSettingsCount() > 0, attempt);
    WorkerInvariant.ONLY_THE_CAUSE_IS_CHARGED.check(
        !executor.size.isShared()
            || members.stream().noneMatch(leader.interruptedAttempts::contains),
        attempt);
    String user = executor.getUser();
    EXECUTOR_IS_PREPARED.checkEqual(
        executor.size.taskMemoryBytes(), leader.countSlots(id) * RandomLeader.SLOT_BYTES);
    EXECUTOR_IS_PREPARED.checkEqual(user, leader.identity.getIsolatesUsers() ? job.getUser() : "");
    EXECUTOR_IS_PREPARED.checkEqual(attempt.getStorageTokens().toStringUtf8(), user);
    running = attempt;
    isSlotLent = attempt.getLendsSlot();
    hasFetched = false;
    owesLoanAnswer = false;
    current = members.getFirst();
    cancelledMillis = 0;
    slotCount = leader.countSlots(id);
  }

  void recordExitCause() {
    if (running != null && executor.size.isShared()) {
      leader.interruptedAttempts.addAll(members);
    } else if (running != null) {
      leader.exitCauses.add(current);
      if (running.getMembersCount() == 1) {
        leader.soleExitCauses.add(current);
      }
    }
  }

  /** Ends a member that has started, or starts the next one. */
  private void advanceGroup() {
    AttemptId member = schedule.pickElement(members);
    if (member.getTaskIndex() <= current.getTaskIndex()) {
      tryFinishAttempt(member);
      return;
    }
    current =
        members.stream()
            .filter(next -> next.getTaskIndex() > current.getTaskIndex())
            .findFirst()
            .orElseThrow();
    sendReport(
        ExecutorReport.newBuilder()
            .setTaskIndex(current.getTaskIndex())
            .setProgress(AttemptProgress.getDefaultInstance()));
  }

  /** A reducer succeeds only with all locations and its slot. A result may cross a cancellation. */
  private void tryFinishAttempt(AttemptId id) {
    ExecutorReport.Builder report = ExecutorReport.newBuilder().setTaskIndex(id.getTaskIndex());
    if (cancelledMembers.contains(id) && schedule.random.nextBoolean()) {
      report.setFailure(Failures.CANCELLED);
    } else if (schedule.drawFault(5)) {
      report.setFailure(Failures.create(FailureCause.WORKER_FAULT, "cannot read a file"));
    } else if (id.getKind() == TaskKind.MAP
        || (!isSlotLent
            && entryCounts.getOrDefault(id.getJob(), 0) >= leader.getEntryCount(id.getJob()))) {
      hasFetched = true;
      report.setResult(AttemptResult.getDefaultInstance());
      ExecutorStarter.OutputMove move = executor.listener.planOutputMove(threadIndex);
      if (move != null) {
        machine.renameFile(move.source(), move.target());
      }
    } else {
      sendReport(report.setProgress(AttemptProgress.getDefaultInstance()));
      return;
    }
    if (schedule.drawFault(6)) {
      report.setReplacementReason("the task has left a thread");
    }
    // The thread of a failed task writes until its executor has exited.
    if (!executor.isKilled() && (report.hasResult() || report.getReplacementReason().isEmpty())) {
      members.remove(id);
    } else {
      isHung = true;
    }
    if (members.isEmpty()) {
      running = null;
      hasStartedAttempt = false;
    }
    sendReport(report);
  }

  private static JobPaths getPaths(RunAttempt attempt) {
    return new JobPaths(Path.of(attempt.getJobDirectory()));
  }
}
