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
import org.jspecify.annotations.Nullable;

/**
 * Runs one attempt at a time in an executor, and replaces the executor whenever it exits.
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
    /** The slot is free again when this is called. */
    void onAttemptEnded(LocalAttempt attempt, AttemptEnded ended);

    /** The slot's attempt waits for the installation of {@code job}. */
    void onJobNeeded(LocalJob job);
  }

  private final Environment environment;
  private final long defaultHeapBytes;
  private final LeaderLink link;
  private final Listener listener;
  private final ExecutorTimeouts timeouts = new ExecutorTimeouts();

  private ExecutorSession executor;
  private long lastUseNanos;
  private State state = State.STARTING;
  private @Nullable LocalAttempt attempt;
  private boolean closed;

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

  @Nullable LocalAttempt getAttempt() {
    return attempt;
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
  boolean hasRunTask(LocalAttempt other) {
    return executor.hasRunTask(other.getTaskId());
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

  /** Kills the executor in any state, and fails the attempt that it runs. */
  void abandonExecutor(AttemptFailure failure) {
    if (attempt != null && attempt.isSent && attempt.pendingFailure == null) {
      attempt.pendingFailure = failure;
    }
    killExecutor();
  }

  /** Returns for how long the executor has not reported on its attempt. */
  int getSilentMillis() {
    return attempt != null && attempt.isSent
        ? (int) Math.min(timeouts.getSilentMillis(), Integer.MAX_VALUE)
        : 0;
  }

  void assignAttempt(LocalAttempt assigned) {
    attempt = assigned;
    assigned.assignedNanos = environment.time().getNanos();
    runAttemptIfReady();
  }

  /** Sends the slot's attempt to the executor, once that and the job's files are ready. */
  void runAttemptIfReady() {
    LocalAttempt current = attempt;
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
    current.sentNanos = environment.time().getNanos();
    lastUseNanos = current.sentNanos;
    timeouts.resetSilence();
    executor.sendAttempt(current);
  }

  /** Brings a running reducer's location list up to date. */
  void forwardLocations() {
    if (attempt != null && attempt.isSent) {
      executor.forwardLocations(attempt);
    }
  }

  void resetLocations() {
    executor.resetLocations();
  }

  void removeJob(LocalJob job) {
    executor.removeJob(job);
  }

  void cancelAttempt() {
    LocalAttempt current = Objects.requireNonNull(attempt);
    current.isCancelled = true;
    if (current.isSent) {
      executor.process.send(ExecutorCommand.newBuilder().setCancelAttempt(current.getId()));
    } else {
      failAttempt(Failures.CANCELLED);
    }
  }

  void failAttempt(AttemptFailure failure) {
    endAttempt(AttemptEnded.newBuilder().setFailure(failure));
  }

  /**
   * Advances the timeouts. They count heartbeats, so a pause of the whole worker does not count.
   */
  void advanceTime(long elapsedMillis) {
    LocalAttempt current = attempt;
    if (state == State.STARTING) {
      timeouts.addSilence(elapsedMillis);
      if (timeouts.hasStartTimedOut()) {
        killExecutor();
      }
    } else if (state == State.READY && current != null && current.isSent) {
      timeouts.addSilence(elapsedMillis);
      current.cancelledMillis += current.isCancelled ? elapsedMillis : 0;
      current.pendingFailure = timeouts.findTimeout(current, executor.process);
      if (current.pendingFailure != null) {
        killExecutor();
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

  /** Only the executor's own events end an attempt that it has, so the plan stays valid. */
  @Override
  public ExecutorStarter.@Nullable OutputMove planOutputMove() {
    if (attempt == null || !attempt.isSent || !attempt.job.hasMapOutput(attempt.getId())) {
      return null;
    }
    AttemptId id = attempt.getId();
    JobPaths paths = attempt.job.disks.assignPaths(id);
    return new ExecutorStarter.OutputMove(
        paths.getUnfinishedOutputFile(id), paths.getMapOutputFile(id), executor.getAccount());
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
    LocalAttempt current = attempt;
    if (report.hasReady()) {
      state = State.READY;
      runAttemptIfReady();
    } else if (current != null && current.isSent) {
      handleAttemptReport(current, report);
    }
  }

  private void handleAttemptReport(LocalAttempt current, ExecutorReport report) {
    if (report.getTransfersCount() > 0) {
      current.progress =
          current.progress.toBuilder()
              .clearTransfers()
              .addAllTransfers(report.getTransfersList())
              .build();
    }
    switch (report.getBodyCase()) {
      // User code can write reports too, and must not speak for another job's attempt.
      case PROGRESS ->
          current.progress = report.getProgress().toBuilder().setAttempt(current.getId()).build();
      case FETCH_FAILED -> {
        if (!current.isCancelled) {
          link.send(
              WorkerMessage.newBuilder()
                  .setFetchFailed(
                      report.getFetchFailed().toBuilder().setReporter(current.getId())));
        }
      }
      case TASK_OUTPUT -> sendTaskLog(current, report.getTaskOutput());
      case RESULT -> {
        AttemptResult.Builder result = report.getResult().toBuilder();
        long loadNanos = result.getPhaseNanosOrDefault("startup", 0);
        result.putPhaseNanos("startup", loadNanos + current.sentNanos - current.assignedNanos);
        endAttempt(
            AttemptEnded.newBuilder().setResult(result).setBlockedNanos(report.getBlockedNanos()));
      }
      case FAILURE -> {
        if (state == State.KILLED) {
          current.pendingFailure = report.getFailure(); // Until the exit it can still write files.
        } else {
          failAttempt(report.getFailure());
        }
      }
      // An executor that asks to be replaced between attempts has not started this one.
      case READY, BODY_NOT_SET -> {
        current.isSent = false;
        if (current.isCancelled) {
          failAttempt(Failures.CANCELLED);
        }
      }
    }
  }

  @Override
  public void handleExit(int exitCode, String output) {
    if (closed) {
      return;
    }
    boolean hasStarted = state != State.STARTING;
    boolean hasRunOtherJobs = executor.getDefinedJobCount() > 1;
    long heapBytes = executor.heapBytes;
    LocalAttempt current = attempt;
    state = State.STARTING;
    timeouts.resetSilence();
    executor = startExecutor(current == null ? null : current.job);

    if (current != null && !hasStarted) {
      failAttempt(
          Failures.create(
              FailureCause.WORKER_FAULT, "cannot start an executor: " + output.strip()));
    } else if (current != null && current.isSent) {
      AttemptFailure failure =
          Objects.requireNonNullElseGet(
              current.pendingFailure, () -> Failures.describeExit(exitCode, output, heapBytes));
      if (failure.getCause() == FailureCause.MEMORY_LIMIT
          && hasRunOtherJobs
          && !current.isCancelled) {
        current.isSent = false;
        current.isRepeated = true;
        current.pendingFailure = null;
      } else {
        failAttempt(Failures.addDataDescription(failure, current.progress.getDataDescription()));
      }
    }
  }

  private void endAttempt(AttemptEnded.Builder ended) {
    LocalAttempt current = Objects.requireNonNull(attempt);
    attempt = null;
    if (current.isCancelled) {
      ended.setFailure(Failures.CANCELLED);
    }
    if (current.isSent && state != State.STARTING) {
      sendTaskLog(current, executor.process.takeNativeOutput());
    }
    ended
        .setAttempt(current.getId())
        .addAllTransfers(current.progress.getTransfersList())
        .setElapsedMillis(
            TimeUnit.NANOSECONDS.toMillis(environment.time().getNanos() - current.assignedNanos));
    listener.onAttemptEnded(current, ended.build());
  }

  private void sendTaskLog(LocalAttempt current, ByteString text) {
    if (!text.isEmpty()) {
      link.sendTaskLog(current.getId(), text);
    }
  }
}
