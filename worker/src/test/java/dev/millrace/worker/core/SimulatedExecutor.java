package dev.millrace.worker.core;

import static dev.millrace.worker.core.Invariant.EXECUTOR_IS_PREPARED;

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
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An executor that checks its commands, and may fail, hang, exit or ask to be replaced. */
final class SimulatedExecutor implements ExecutorStarter.Handle {
  /** The length of the location list of each job that it knows. */
  final Map<JobKey, Integer> entryCounts = new HashMap<>();

  private final EventSchedule schedule;
  private final SimulatedMachine machine;
  private final SimulatedLeader leader;
  private final long heapBytes;
  private final ExecutorStarter.Listener listener;
  private @Nullable RunAttempt running;
  private String user = "";
  private boolean isReady;
  private boolean hasStartedAttempt;
  private boolean isCancelled;
  private boolean isHung;
  private boolean isKilled;

  SimulatedExecutor(
      EventSchedule schedule,
      SimulatedMachine machine,
      SimulatedLeader leader,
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
      case CANCEL_ATTEMPT -> isCancelled = true;
      default -> {}
    }
  }

  @Override
  public void kill() {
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
      tryFinishAttempt(attempt.getStart().getAttempt());
    } else {
      hasStartedAttempt = attempt != null;
    }
    return false;
  }

  private void acceptAttempt(RunAttempt attempt) {
    AttemptId id = attempt.getStart().getAttempt();
    DefineJob job = leader.getDefinition(id.getJob());
    leader.checkNotCancelled(id);
    EXECUTOR_IS_PREPARED.check(running == null && entryCounts.containsKey(id.getJob()), attempt);
    EXECUTOR_IS_PREPARED.check(
        machine.directories.contains(getPaths(attempt).directory()), attempt);
    EXECUTOR_IS_PREPARED.checkEqual(heapBytes, leader.countSlots(id) * SimulatedLeader.SLOT_BYTES);
    EXECUTOR_IS_PREPARED.checkEqual(user, leader.identity.getIsolatesUsers() ? job.getUser() : "");
    EXECUTOR_IS_PREPARED.checkEqual(attempt.getStorageTokens().toStringUtf8(), user);
    running = attempt;
    isCancelled = false;
  }

  /** A reducer succeeds only once it has all locations. A result may cross a cancellation. */
  private void tryFinishAttempt(AttemptId id) {
    ExecutorReport.Builder report = ExecutorReport.newBuilder();
    if (isCancelled && schedule.random.nextBoolean()) {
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
    if (report.hasResult() || report.getReplacementReason().isEmpty()) {
      running = null;
      hasStartedAttempt = false;
    }
    listener.handleReport(report.build());
  }

  private static JobPaths getPaths(RunAttempt attempt) {
    return new JobPaths(Path.of(attempt.getJobDirectory()));
  }
}
