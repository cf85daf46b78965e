package dev.millrace.worker.executor;

import dev.millrace.engine.task.TaskProgress;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.ExecutorReport;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Reports the running attempt's progress and enforces its limits. Time is counted in ticks of the
 * monitor thread, so the time for which the process is paused or starved does not count.
 */
final class AttemptMonitor {
  private static final long TICK_MILLIS = 100;
  private static final int RESOURCE_CHECK_TICKS = 5;
  private static final int IDLE_TICKS_BEFORE_PARKING = 10;

  /** Resource checks are spaced so that they take at most this fraction of the time. */
  private static final int RESOURCE_CHECK_TIME_DIVISOR = 50;

  private final Thread taskThread;
  private final ResourceLimits limits;
  private final HeapGuard heapGuard = new HeapGuard();
  private volatile @Nullable RunningAttempt currentAttempt;
  private volatile @Nullable Thread parkedThread;
  private @Nullable Thread schedulerProbe;

  AttemptMonitor(Thread taskThread, ResourceLimits limits) {
    this.taskThread = taskThread;
    this.limits = limits;
  }

  void setAttempt(@Nullable RunningAttempt attempt) {
    currentAttempt = attempt;
    LockSupport.unpark(parkedThread);
  }

  /** Never returns. Short attempts in quick succession do not wake this thread. */
  void monitorAttempts() {
    for (int idleTicks = 0; ; idleTicks++) {
      waitForTick();
      if (monitorCurrentAttempt()) {
        idleTicks = 0;
      } else if (idleTicks >= IDLE_TICKS_BEFORE_PARKING) {
        parkedThread = Thread.currentThread();
        if (currentAttempt == null) {
          LockSupport.park(this);
        }
        parkedThread = null;
        idleTicks = 0;
      }
    }
  }

  /** Returns false at once if no attempt is running, and otherwise true when it has ended. */
  private boolean monitorCurrentAttempt() {
    RunningAttempt attempt = currentAttempt;
    if (attempt == null) {
      return false;
    }
    long timeoutMillis = attempt.job.definition.getNoProgressTimeoutMillis();
    long activityCount = 0;
    long stalledMillis = 0;
    long nextCheckTick = RESOURCE_CHECK_TICKS;
    int cancelledTicks = 0;
    for (long tick = 0; attempt.equals(currentAttempt); tick++) {
      heapGuard.checkHeap();
      TaskProgress progress = attempt.getTaskProgress();
      attempt.reportProgress(progress);
      if (progress != null
          && ((progress.isFetching() && canRunVirtualThreads())
              || progress.activityCount() != activityCount)) {
        activityCount = progress.activityCount();
        stalledMillis = 0;
      } else if (timeoutMillis > 0 && stalledMillis >= timeoutMillis) {
        abortAttempt(attempt, ThreadStacks.describeStall(taskThread, stalledMillis));
      }
      if (tick >= nextCheckTick) {
        nextCheckTick = tick + checkResources(attempt);
      }
      if (attempt.isCancelled()
          && cancelledTicks++ > 1
          && !ThreadStacks.isInitializingClass(taskThread)) {
        attempt.interruptIfRunning(taskThread);
      }
      waitForTick();
      stalledMillis += TICK_MILLIS;
    }
    return true;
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
  private long checkResources(RunningAttempt attempt) {
    long startNanos = System.nanoTime();
    limits
        .findBreach(attempt.paths.getScratchDirectory(attempt.getId()))
        .ifPresent(failure -> abortAttempt(attempt, failure));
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
