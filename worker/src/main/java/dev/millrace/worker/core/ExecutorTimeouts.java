package dev.millrace.worker.core;

import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.FailureCause;
import org.jspecify.annotations.Nullable;

/** Decides when an executor has been silent, or has ignored a cancellation, for too long. */
final class ExecutorTimeouts {
  /** The executor asks to be replaced much earlier, unless it waits for a disk or storage. */
  private static final long CANCEL_TIMEOUT_MILLIS = 30_000;

  /** How long a shared executor may finish its other groups beside one that does not stop. */
  private static final long RETIREMENT_TIMEOUT_MILLIS = 300_000;

  private static final long SUSPENSION_TIMEOUT_MILLIS = 10_000;
  private static final long MIN_SILENCE_TIMEOUT_MILLIS = 120_000;

  private long silentMillis;

  long getSilentMillis() {
    return silentMillis;
  }

  void resetSilence() {
    silentMillis = 0;
  }

  void addSilence(long elapsedMillis) {
    silentMillis += elapsedMillis;
  }

  boolean hasStartTimedOut() {
    return silentMillis > MIN_SILENCE_TIMEOUT_MILLIS;
  }

  static boolean hasRetirementTimedOut(LocalGroup group) {
    return group.cancelledMillis > RETIREMENT_TIMEOUT_MILLIS;
  }

  @Nullable AttemptFailure findTimeout(LocalGroup group, ExecutorStarter.Handle executor) {
    if (Math.max(group.cancelledMillis, group.current.cancelledMillis) > CANCEL_TIMEOUT_MILLIS) {
      return Failures.CANCELLED;
    }
    if (silentMillis > SUSPENSION_TIMEOUT_MILLIS && executor.isSuspended()) {
      return Failures.create(FailureCause.EXECUTOR_KILLED, "a signal suspended the executor");
    }
    if (silentMillis
        > Math.max(MIN_SILENCE_TIMEOUT_MILLIS, group.job.definition.getNoProgressTimeoutMillis())) {
      return Failures.create(
          FailureCause.NO_PROGRESS,
          "the executor did not respond for " + silentMillis / 1000 + " s");
    }
    return null;
  }
}
