package dev.millrace.worker.core;

import static dev.millrace.worker.core.WorkerInvariant.EXECUTOR_IS_PREPARED;

import com.google.protobuf.ByteString;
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

/** An executor that checks its commands, and may fail, hang, exit or ask to be replaced. */
final class SimulatedExecutor implements ExecutorStarter.Handle {
  /** The length of the location list of each job that it knows. */
  final Map<JobKey, Integer> entryCounts = new HashMap<>();

  private final EventSchedule schedule;
  private final SimulatedMachine machine;
  private final RandomLeader leader;
  private final long heapBytes;
  private final ExecutorStarter.Listener listener;
  private final Set<AttemptId> cancelledMembers = new HashSet<>();

  /** Those without an outcome. The ones before {@link #current} are syncing. */
  private final List<AttemptId> members = new ArrayList<>();

  private AttemptId current = AttemptId.getDefaultInstance();
  private @Nullable RunAttempt running;
  private String user = "";
  private boolean isReady;
  private boolean hasStartedAttempt;
  private long cancelledMillis;
  private long slotCount;
  private boolean isHung;
  private boolean isKilled;

  SimulatedExecutor(
      EventSchedule schedule,
      SimulatedMachine machine,
      RandomLeader leader,
      long heapBytes,
      ExecutorStarter.Listener listener) {
    this.schedule = schedule;
    this.machine = machine;
    this.leader = leader;
    this.heapBytes = heapBytes;
    this.listener = listener;
  }

  @Override
  public void send(ExecutorCommand.Builder command) {
    EXECUTOR_IS_PREPARED.check(isReady, command);
    switch (command.getBodyCase()) {
      case BECOME_USER -> {
        EXECUTOR_IS_PREPARED.check(user.isEmpty() && entryCounts.isEmpty(), command);
        user = command.getBecomeUser().getName();
      }
      case DEFINE_JOB -> entryCounts.put(command.getDefineJob().getJob(), 0);
      case REMOVE_JOB -> entryCounts.remove(command.getRemoveJob());
      case RESET_LOCATIONS -> entryCounts.put(command.getResetLocations(), 0);
      case LOCATION_DELTA -> {
        LocationDelta delta = command.getLocationDelta();
        EXECUTOR_IS_PREPARED.checkEqual(
            delta.getFirstEntryIndex(), entryCounts.getOrDefault(delta.getJob(), -1));
        entryCounts.merge(delta.getJob(), delta.getMapIndexesCount(), Integer::sum);
      }
      case RUN_ATTEMPT -> acceptAttempt(command.getRunAttempt());
      case CANCEL_ATTEMPT -> cancelledMembers.add(command.getCancelAttempt());
      default -> {}
    }
  }

  @Override
  public void kill() {
    recordExitCause(current);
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

  boolean hasOnlyCancelledMembers() {
    return !members.isEmpty() && cancelledMembers.containsAll(members);
  }

  void advanceTime(long elapsedMillis) {
    cancelledMillis += hasOnlyCancelledMembers() ? elapsedMillis : 0;
  }

  /** Returns how many slots its cancelled group may still withhold from {@code queuedJob}. */
  long countWithheldSlots(JobKey queuedJob, long sameJobTimeoutMillis) {
    long timeoutMillis = current.getJob().equals(queuedJob) ? sameJobTimeoutMillis : 300;
    return hasOnlyCancelledMembers() && cancelledMillis < timeoutMillis ? slotCount : 0;
  }

  /** Delivers at most one event, and returns whether that was its exit. */
  boolean advanceExecutor() {
    RunAttempt attempt = running;
    if (attempt != null && hasStartedAttempt) {
      AttemptId id = attempt.getStart().getAttempt();
      machine.files.add(getPaths(attempt).getScratchDirectory(id));
      if (leader.hasMapOutput(id)) {
        machine.files.add(getPaths(attempt).getUnfinishedOutputFile(id));
      }
    }
    if ((isKilled && !schedule.drawFault(3)) || schedule.drawFault(30)) {
      recordExitCause(current);
      boolean isOutOfMemory = schedule.random.nextBoolean();
      listener.handleExit(3, isOutOfMemory ? "Terminating due to java.lang.OutOfMemoryError" : "");
      return true;
    }
    isHung |= schedule.drawFault(80);
    if (isHung) {
      return false;
    }
    if (!isReady) {
      isReady = true;
      listener.handleReport(ExecutorReport.newBuilder().setReady(true).build());
    } else if (!hasStartedAttempt && schedule.drawFault(15)) {
      running = null;
      listener.handleReport(ExecutorReport.newBuilder().setReplacementReason("a leak").build());
    } else if (attempt != null && hasStartedAttempt) {
      advanceGroup();
    } else {
      hasStartedAttempt = attempt != null;
    }
    return false;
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
    EXECUTOR_IS_PREPARED.checkEqual(heapBytes, leader.countSlots(id) * RandomLeader.SLOT_BYTES);
    EXECUTOR_IS_PREPARED.checkEqual(user, leader.identity.getIsolatesUsers() ? job.getUser() : "");
    EXECUTOR_IS_PREPARED.checkEqual(attempt.getStorageTokens().toStringUtf8(), user);
    running = attempt;
    current = members.getFirst();
    cancelledMillis = 0;
    slotCount = leader.countSlots(id);
  }

  private void recordExitCause(AttemptId member) {
    if (running != null && !isKilled) {
      leader.exitCauses.add(member);
      if (running.getMembersCount() == 1) {
        leader.soleExitCauses.add(member);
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
    listener.handleReport(
        ExecutorReport.newBuilder()
            .setTaskIndex(current.getTaskIndex())
            .setProgress(AttemptProgress.getDefaultInstance())
            .build());
  }

  /** A reducer succeeds only once it has all locations. A result may cross a cancellation. */
  private void tryFinishAttempt(AttemptId id) {
    ExecutorReport.Builder report = ExecutorReport.newBuilder().setTaskIndex(id.getTaskIndex());
    if (cancelledMembers.contains(id) && schedule.random.nextBoolean()) {
      report.setFailure(Failures.CANCELLED);
    } else if (schedule.drawFault(5)) {
      report.setFailure(Failures.create(FailureCause.WORKER_FAULT, "cannot read a file"));
    } else if (id.getKind() == TaskKind.MAP
        || entryCounts.getOrDefault(id.getJob(), 0) >= leader.getEntryCount(id.getJob())) {
      report.setResult(AttemptResult.getDefaultInstance());
      ExecutorStarter.OutputMove move = listener.planOutputMove();
      if (move != null) {
        machine.renameFile(move.source(), move.target());
      }
    } else {
      listener.handleReport(report.setProgress(AttemptProgress.getDefaultInstance()).build());
      return;
    }
    if (schedule.drawFault(6)) {
      report.setReplacementReason("the task has left a thread");
    }
    // The thread of a failed task writes until its executor has exited.
    if (!isKilled && (report.hasResult() || report.getReplacementReason().isEmpty())) {
      members.remove(id);
    }
    if (members.isEmpty()) {
      running = null;
      hasStartedAttempt = false;
    }
    listener.handleReport(report.build());
  }

  private static JobPaths getPaths(RunAttempt attempt) {
    return new JobPaths(Path.of(attempt.getJobDirectory()));
  }
}
