package dev.millrace.worker.core;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.TaskSlots;
import dev.millrace.protocol.message.AttemptEnded;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.ExecutorCommand;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.protocol.message.WorkerMessage;
import dev.millrace.worker.disk.JobPaths;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one group of attempts at a time in an executor, and replaces the executor whenever it exits.
 *
 * <pre>
 * STARTING --ready--> READY --kill--> KILLED;   any state --exit--> STARTING
 * </pre>
 */
final class Slot implements ExecutorStarter.Listener {
  private enum State {
    STARTING,
    READY,
    KILLED
  }

  /** How soon an idle slot could run an attempt of some job at speed, in ascending order. */
  enum Readiness {
    /** The executor has another user or heap size, and an active job uses it. */
    OTHER_JOB,
    NEEDS_REPLACEMENT,
    STARTING,
    UNUSED,
    USED,
    SAME_JOB
  }

  interface Listener {
    /** If {@code member} was the group's last, the slot is free again when this is called. */
    void onAttemptEnded(LocalGroup group, LocalAttempt member, AttemptEnded ended);

    /** All members have ended, and no executor writes the group's files any more. */
    void onGroupEnded(LocalGroup group);

    /** The slot's attempt waits for the installation of {@code job}. */
    void onJobNeeded(LocalJob job);
  }

  /** A cancelled group keeps its slot this long, so that the next one gets a warm executor. */
  private static final long DETACH_DELAY_MILLIS = 300;

  /** A JVM start adds many reads to a busy disk, which is worth it only if another job waits. */
  private static final long SAME_JOB_DETACH_DELAY_MILLIS = 10_000;

  private final Environment environment;
  private final long defaultHeapBytes;
  private final LeaderLink link;
  private final Listener listener;
  private final ExecutorTimeouts timeouts = new ExecutorTimeouts();

  private ExecutorSession executor;
  private long lastUseNanos;
  private State state = State.STARTING;
  private @Nullable LocalGroup group;
  private boolean closed;

  /** Whether the executor was killed because it did not become ready. */
  private boolean hasStartTimedOut;

  /**
   * Starts an executor with the heap size of {@code job}, or else with {@code defaultHeapBytes}.
   */
  Slot(
      Environment environment,
      long defaultHeapBytes,
      LeaderLink link,
      Listener listener,
      @Nullable LocalJob job) {
    this.environment = environment;
    this.defaultHeapBytes = defaultHeapBytes;
    this.link = link;
    this.listener = listener;
    executor = startExecutor(job);
  }

  @Nullable LocalGroup getGroup() {
    return group;
  }

  /** Returns whether the executor is so slow to stop a cancelled group that it takes no slot. */
  boolean isDetached() {
    return group != null && group.cancelledMillis >= DETACH_DELAY_MILLIS;
  }

  /** Returns whether a group of {@code job} may replace a detached one. */
  boolean isDetachedFor(LocalJob job) {
    return group != null
        && isDetached()
        && (!group.job.equals(job)
            || group.cancelledMillis >= SAME_JOB_DETACH_DELAY_MILLIS
            || executor.process.isSuspended());
  }

  Readiness rateReadiness(LocalJob job) {
    if (state == State.KILLED) {
      return Readiness.STARTING;
    } else if (!isSuitable(job)) {
      return executor.getActiveJobs().isEmpty() ? Readiness.NEEDS_REPLACEMENT : Readiness.OTHER_JOB;
    } else if (state == State.STARTING) {
      return Readiness.STARTING;
    } else if (executor.getActiveJobs().contains(job)) {
      return Readiness.SAME_JOB;
    }
    return isUnused() ? Readiness.UNUSED : Readiness.USED;
  }

  /** Returns whether the executor, or the one that is about to replace it, has had no job. */
  boolean isUnused() {
    return executor.getDefinedJobCount() == 0 || state == State.KILLED;
  }

  /** Returns whether the executor is known to have run another attempt of the same task. */
  boolean hasRunTask(LocalGroup other) {
    return executor.hasRunAnyTask(other.taskIds);
  }

  /** Returns how many slots' memory an attempt of {@code job} takes. */
  int countSlots(LocalJob job) {
    return TaskSlots.countSlots(job.definition.getTaskMemoryBytes(), defaultHeapBytes);
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Keeps the memory of all executors within what the busy ones may use. */
  void releaseMemoryUnlessSuitable(LocalJob job) {
    if (state == State.READY && !isSuitable(job)) {
      executor.releaseMemory();
    }
  }

  /** Kills the executor, unless it is still starting. Its exit starts the next one. */
  void replaceExecutor() {
    if (state == State.READY) {
      killExecutor();
    }
  }

  /** Kills the executor in any state, and fails the attempts that it runs. */
  void abandonExecutor(AttemptFailure failure) {
    if (group != null && group.isSent && group.current.pendingFailure == null) {
      group.current.pendingFailure = failure;
    }
    killExecutor();
  }

  /** Returns for how long the executor has not reported on its group. */
  int getSilentMillis() {
    return group != null && group.isSent
        ? (int) Math.min(timeouts.getSilentMillis(), Integer.MAX_VALUE)
        : 0;
  }

  void assignGroup(LocalGroup assigned) {
    group = assigned;
    assigned.startMember(assigned.members.getFirst(), environment.time().getNanos());
    runAttemptIfReady();
  }

  /** Sends the slot's group to the executor, once that and the job's files are ready. */
  void runAttemptIfReady() {
    LocalGroup current = group;
    if (current == null || current.isSent || state != State.READY) {
      return;
    }
    LocalJob job = current.job;
    if (!isSuitable(job) || (current.start.getNeedsOtherExecutor() && hasRunTask(current))) {
      replaceExecutor();
      return;
    }
    if (!job.isPrepared) {
      listener.onJobNeeded(job);
      return;
    }
    if (job.account != null && job.storageTokens == null) {
      return;
    }
    current.isSent = true;
    current.current.startupNanos = getElapsedNanos(current.current);
    lastUseNanos = environment.time().getNanos();
    timeouts.resetSilence();
    executor.sendGroup(current);
  }

  /** Brings a running reducer's location list up to date. */
  void forwardLocations() {
    if (group != null && group.isSent) {
      executor.forwardLocations(group);
    }
  }

  /** Tells the executor, if it has the member. */
  void forwardReplicaHosts(LocalAttempt member) {
    if (group != null && group.isSent && group.members.contains(member)) {
      executor.process.send(ExecutorCommand.newBuilder().setChangeReplicaHosts(member.definition));
    }
  }

  /** Lets a running attempt of {@code job} outlast the tokens with which it started. */
  void forwardStorageTokens(LocalJob job, ByteString tokens) {
    if (group != null && group.isSent && group.job.equals(job)) {
      executor.process.send(ExecutorCommand.newBuilder().setStorageTokens(tokens));
    }
  }

  void resetLocations() {
    executor.resetLocations();
  }

  void removeJob(LocalJob job) {
    executor.removeJob(job);
  }

  /** Reports {@code member} as ended with {@code failure}, and makes the executor stop it. */
  void stopMember(LocalAttempt member, AttemptFailure failure) {
    LocalGroup current = Objects.requireNonNull(group);
    if (!current.isSent) {
      failMember(member, failure);
      return;
    }
    member.isCancelled = true;
    executor.process.send(ExecutorCommand.newBuilder().setCancelAttempt(member.getId()));
    reportEnd(current, member, AttemptEnded.newBuilder().setFailure(failure));
  }

  /**
   * Advances the timeouts. They count heartbeats, so a pause of the whole worker does not count.
   */
  void advanceTime(long elapsedMillis) {
    LocalGroup current = group;
    if (current != null && current.isCancelled()) {
      current.cancelledMillis += elapsedMillis;
    }
    if (state == State.STARTING) {
      timeouts.addSilence(elapsedMillis);
      if (timeouts.hasStartTimedOut()) {
        hasStartTimedOut = true;
        killExecutor();
      }
    } else if (state == State.READY && current != null && current.isSent) {
      timeouts.addSilence(elapsedMillis);

      if (current.current.isCancelled && current.members.contains(current.current)) {
        current.current.cancelledMillis += elapsedMillis;
      }
      AttemptFailure timeout = timeouts.findTimeout(current, executor.process);
      if (timeout != null) {
        abandonExecutor(timeout);
      }
    }
  }

  void close() {
    closed = true;
    killExecutor();
  }

  private long getHeapBytes(@Nullable LocalJob job) {
    long jobBytes = job == null ? 0 : job.definition.getTaskMemoryBytes();
    return jobBytes > 0 ? jobBytes : defaultHeapBytes;
  }

  private boolean isSuitable(LocalJob job) {
    return executor.heapBytes == getHeapBytes(job) && executor.canRunAsUserOf(job);
  }

  private ExecutorSession startExecutor(@Nullable LocalJob job) {
    long heapBytes = getHeapBytes(job);
    return new ExecutorSession(environment.executors().startExecutor(heapBytes, this), heapBytes);
  }

  private void killExecutor() {
    state = State.KILLED;
    executor.process.kill();
  }

  /** Only the executor's own events end a group that it has, so the plan stays valid. */
  @Override
  public ExecutorStarter.@Nullable OutputMove planOutputMove() {
    if (group == null || !group.isSent || !group.job.hasMapOutput(group.getId())) {
      return null;
    }
    AttemptId id = group.getId();
    JobPaths paths = group.job.disks.assignPaths(id);
    return new ExecutorStarter.OutputMove(
        paths.getUnfinishedOutputFile(id), paths.getMapOutputFile(id), executor.getAccount());
  }

  @Override
  public boolean isRunningAttempt() {
    return group != null && group.isSent && !group.isCancelled();
  }

  @Override
  public void handleReport(ExecutorReport report) {
    if (state == State.KILLED) {
      return;
    }
    timeouts.resetSilence();
    if (!report.getReplacementReason().isEmpty()) {
      killExecutor();
    }
    LocalGroup current = group;
    if (report.hasReady()) {
      state = State.READY;
      runAttemptIfReady();
    } else if (current != null && current.isSent) {
      LocalAttempt member = current.findMember(report.getTaskIndex());
      if (report.getBodyCase() == ExecutorReport.BodyCase.BODY_NOT_SET) {
        // An executor that asks to be replaced between groups has not started this one.
        current.isSent = false;
        failMembers(current, other -> other.isCancelled, _ -> Failures.CANCELLED);
      } else if (member != null) {
        handleMemberReport(current, member, report);
      }
    }
  }

  private void handleMemberReport(LocalGroup current, LocalAttempt member, ExecutorReport report) {
    if (report.getTransfersCount() > 0) {
      current.setProgress(member, member.progress, report.getTransfersList());
    }
    if (state == State.KILLED) {
      current.current = member; // It caused the replacement.
    }
    switch (report.getBodyCase()) {
      case PROGRESS -> {
        current.startMember(member, environment.time().getNanos());
        current.setProgress(member, report.getProgress(), report.getProgress().getTransfersList());
      }
      case FETCH_FAILED -> {
        if (!member.isCancelled) {
          link.send(
              WorkerMessage.newBuilder()
                  .setFetchFailed(report.getFetchFailed().toBuilder().setReporter(member.getId())));
        }
      }
      case TASK_OUTPUT -> sendTaskLog(member, report.getTaskOutput());
      case RESULT -> {
        AttemptResult.Builder result = report.getResult().toBuilder();
        long loadNanos = result.getPhaseNanosOrDefault("startup", 0);
        result.putPhaseNanos("startup", loadNanos + member.startupNanos);
        endMember(
            member,
            AttemptEnded.newBuilder()
                .setResult(result)
                .setComputeNanos(report.getComputeNanos())
                .setBlockedNanos(report.getBlockedNanos()));
      }
      case FAILURE -> {
        if (state == State.KILLED || mayPassIfRepeated(current, report.getFailure())) {
          member.pendingFailure = report.getFailure(); // Until the exit it can still write files.
          current.current = member;
          killExecutor();
        } else {
          failMember(member, report.getFailure());
        }
      }
      case READY, BODY_NOT_SET -> {}
    }
  }

  @Override
  public void handleExit(int exitCode, String output) {
    if (closed) {
      return;
    }
    boolean hasStarted = state != State.STARTING && !hasStartTimedOut;
    hasStartTimedOut = false;
    boolean hasRunOtherJobs = executor.getDefinedJobCount() > 1;
    long heapBytes = executor.heapBytes;
    LocalGroup current = group;
    state = State.STARTING;
    timeouts.resetSilence();
    executor = startExecutor(current == null ? null : current.job);
    // A failed start with another job's heap size says nothing about this job.
    if (current == null || (!current.isSent && (hasStarted || heapBytes != executor.heapBytes))) {
      return;
    }
    LocalAttempt cause = current.current;
    AttemptFailure failure =
        hasStarted
            ? Failures.addDataDescription(
                Objects.requireNonNullElseGet(
                    cause.pendingFailure, () -> Failures.describeExit(exitCode, output, heapBytes)),
                cause.progress.getDataDescription())
            : Failures.describeFailedStart(
                exitCode,
                output,
                environment.executors().isPermanentlyFailing(),
                heapBytes != defaultHeapBytes);
    if (failure.getCause() == FailureCause.MEMORY_LIMIT) {
      current.job.memoryLimitedKinds.add(current.getId().getKind());
    }
    boolean isRepeated =
        (mayPassIfRepeated(current, failure)
                || (failure.getCause() == FailureCause.MEMORY_LIMIT && hasRunOtherJobs))
            && current.listRunningMembers().contains(cause);
    failMembers(
        current,
        member -> !(isRepeated && member.equals(cause)),
        member -> member.equals(cause) ? failure : Failures.GROUP_ABORTED);
    if (isRepeated) {
      current.isSent = false;
      current.isRepeated = true;
      cause.pendingFailure = null;
    }
  }

  /** The engine's buffers share the heap with user code, so a repetition uses minimal ones. */
  private static boolean mayPassIfRepeated(LocalGroup current, AttemptFailure failure) {
    return isCausedByGroup(current, failure)
        || (failure.getCause() == FailureCause.MEMORY_LIMIT
            && !current.minimizesMemory
            && !current.isRepeated);
  }

  /** Returns whether a member may pass alone, because the others' segments count toward a limit. */
  private static boolean isCausedByGroup(LocalGroup current, AttemptFailure failure) {
    return current.start.getFurtherMembersCount() > 0
        && !current.isRepeated
        && (failure.getCause() == FailureCause.MEMORY_LIMIT
            || failure.getCause() == FailureCause.SCRATCH_LIMIT);
  }

  private void failMembers(
      LocalGroup current,
      Predicate<LocalAttempt> filter,
      Function<LocalAttempt, AttemptFailure> failures) {
    for (LocalAttempt member : current.members.stream().filter(filter).toList()) {
      failMember(member, failures.apply(member));
    }
  }

  private void failMember(LocalAttempt member, AttemptFailure failure) {
    endMember(member, AttemptEnded.newBuilder().setFailure(failure));
  }

  /** Removes a member that no executor runs, and reports it unless it was cancelled before. */
  private void endMember(LocalAttempt member, AttemptEnded.Builder ended) {
    LocalGroup current = Objects.requireNonNull(group);
    current.members.remove(member);
    // While a later member runs, the output may be needed to explain its exit.
    if (current.members.isEmpty() && current.isSent && state != State.STARTING) {
      sendTaskLog(member, executor.process.takeNativeOutput());
    }
    if (current.members.isEmpty()) {
      group = null;
    } else if (!current.isSent) {
      current.startMember(current.members.getFirst(), environment.time().getNanos());
    }
    if (!member.isCancelled) {
      reportEnd(current, member, ended);
    }
    if (current.members.isEmpty()) {
      listener.onGroupEnded(current);
    }
  }

  private void reportEnd(LocalGroup current, LocalAttempt member, AttemptEnded.Builder ended) {
    ended
        .setAttempt(member.getId())
        .addAllTransfers(member.progress.getTransfersList())
        .setElapsedMillis(TimeUnit.NANOSECONDS.toMillis(getElapsedNanos(member)));
    listener.onAttemptEnded(current, member, ended.build());
  }

  private long getElapsedNanos(LocalAttempt member) {
    long nowNanos = environment.time().getNanos();
    return nowNanos - member.startNanos.orElse(nowNanos);
  }

  private void sendTaskLog(LocalAttempt current, ByteString text) {
    if (!text.isEmpty()) {
      link.sendTaskLog(current.getId(), text);
    }
  }
}
