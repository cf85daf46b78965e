package dev.millrace.worker.executor;

import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.ExecutorReport;
import dev.millrace.protocol.message.FailureCause;
import dev.millrace.runtime.task.TaskProgress;
import dev.millrace.worker.core.Failures;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reports the running group's progress and enforces its limits. Time is counted in ticks of the
 * monitor thread, so the time for which the process is paused or starved does not count.
 */
final class AttemptMonitor {
  private static final long TICK_MILLIS = 100;
  private static final int RESOURCE_CHECK_TICKS = 5;
  private static final int IDLE_TICKS_BEFORE_PARKING = 10;

  /** User code that ignores a cancellation for this long loses its executor. */
  private static final int MAX_CANCELLED_TICKS = 30;

  /** Resource checks are spaced so that they take at most this fraction of the time. */
  private static final int RESOURCE_CHECK_TIME_DIVISOR = 50;

  private final Thread taskThread;
  private final ResourceLimits limits;
  private final Runnable heapCheck;
  private volatile @Nullable RunningGroup currentGroup;
  private volatile @Nullable Thread parkedThread;
  private @Nullable Thread schedulerProbe;

  AttemptMonitor(Thread taskThread, ResourceLimits limits, Runnable heapCheck) {
    this.taskThread = taskThread;
    this.limits = limits;
    this.heapCheck = heapCheck;
  }

  void setGroup(@Nullable RunningGroup group) {
    currentGroup = group;
    LockSupport.unpark(parkedThread);
  }

  /** Never returns. Short attempts in quick succession do not wake this thread. */
  void monitorAttempts() {
    for (int idleTicks = 0; ; idleTicks++) {
      waitForTick();
      if (monitorCurrentMember()) {
        idleTicks = 0;
      } else if (idleTicks >= IDLE_TICKS_BEFORE_PARKING) {
        parkedThread = Thread.currentThread();
        if (currentGroup == null) {
          LockSupport.park(this);
        }
        parkedThread = null;
        idleTicks = 0;
      }
    }
  }

  /** Returns false at once if nothing is running, and otherwise true when another member is. */
  private boolean monitorCurrentMember() {
    RunningGroup group = currentGroup;
    if (group == null) {
      return false;
    }
    RunningAttempt member = group.findBlockingMember();
    long timeoutMillis = group.job.definition.getNoProgressTimeoutMillis();
    long activityCount = 0;
    long stalledMillis = 0;
    long nextCheckTick = RESOURCE_CHECK_TICKS;
    int cancelledTicks = 0;
    for (long tick = 0;
        group.equals(currentGroup) && member.equals(group.findBlockingMember());
        tick++) {
      heapCheck.run();
      TaskProgress progress = member.getTaskProgress();
      group.members.forEach(RunningAttempt::reportProgress);
      if (progress != null
          && ((progress.isFetching() && canRunVirtualThreads())
              || progress.activityCount() != activityCount)) {
        activityCount = progress.activityCount();
        stalledMillis = 0;
      } else if (timeoutMillis > 0 && stalledMillis >= timeoutMillis) {
        abortAttempt(member, ThreadStacks.describeStall(taskThread, stalledMillis));
      }
      if (tick >= nextCheckTick) {
        nextCheckTick = tick + checkResources(group, member);
      }
      if (member.isCancelled() && cancelledTicks++ > 0) {
        enforceCancellation(group, member, cancelledTicks);
      }
      waitForTick();
      stalledMillis += TICK_MILLIS;
    }
    return true;
  }

  /** A thread that waits for a busy disk or storage will return, so its executor is kept. */
  private void enforceCancellation(RunningGroup group, RunningAttempt member, int cancelledTicks) {
    // An interrupt during the shared fetch could close a spill of another member.
    boolean isFetchShared = group.hasWaitingMember() && !group.hasAllSegments();
    if (!isFetchShared && !ThreadStacks.isInitializingClass(taskThread)) {
      member.interruptIfComputing(taskThread);
    }
    if (cancelledTicks > MAX_CANCELLED_TICKS
        && ThreadStacks.describeStall(taskThread, 0).getCause() == FailureCause.NO_PROGRESS) {
      abortAttempt(member, Failures.CANCELLED);
    }
  }

  /** Fetches and their timeouts run on virtual threads, whose carriers user code can occupy. */
  private boolean canRunVirtualThreads() {
    if (schedulerProbe != null && schedulerProbe.isAlive()) {
      return false;
    }
    schedulerProbe = Thread.startVirtualThread(() -> {});
    return true;
  }

  /** Returns the number of ticks until the next check. */
  private long checkResources(RunningGroup group, RunningAttempt attempt) {
    long startNanos = System.nanoTime();
    limits.findBreach(group.scratchDirectory).ifPresent(failure -> abortAttempt(attempt, failure));
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return Math.clamp(
        elapsedMillis * RESOURCE_CHECK_TIME_DIVISOR / TICK_MILLIS,
        RESOURCE_CHECK_TICKS,
        10 * RESOURCE_CHECK_TICKS);
  }

  private static void abortAttempt(RunningAttempt attempt, AttemptFailure failure) {
    attempt.reportOutcome(
        ExecutorReport.newBuilder()
            .setFailure(failure)
            .setReplacementReason("its attempt ended with " + failure.getCause()));
  }

  private static void waitForTick() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
  }
}
