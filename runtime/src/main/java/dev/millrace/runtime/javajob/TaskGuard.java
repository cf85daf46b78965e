package dev.millrace.runtime.javajob;

import dev.millrace.format.encoding.RowBuffer;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.RecordSink;
import dev.millrace.format.record.RowSink;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the first engine failure thrown through user code, so that catching it hides nothing.
 */
final class TaskGuard {
  final TaskContext context;

  /** The only thread that may call the engine; null once the task has failed or ended. */
  private @Nullable Thread permittedThread = Thread.currentThread();

  private volatile @Nullable Throwable failure;

  /** Other threads read it without synchronization, which would slow each record. */
  private long progressCount;

  /** Whether user code has set the thread's interrupt flag, which the engine has since cleared. */
  private boolean hasSuspendedInterrupt;

  TaskGuard(TaskContext context) {
    this.context = context;
    context.setProgressCounter(() -> progressCount);
  }

  /** Resets the no-progress timeout. Only for the task's thread. */
  void recordProgress() {
    progressCount++;
  }

  /** Precedes the engine's I/O, which the job's interrupt flag would abort. */
  void suspendInterrupt() {
    hasSuspendedInterrupt |= Thread.interrupted();
  }

  /** Precedes the return to user code. */
  void resumeInterrupt() {
    if (hasSuspendedInterrupt) {
      hasSuspendedInterrupt = false;
      Thread.currentThread().interrupt();
    }
  }

  /** Like {@link #checkAccess}, for a call that writes a result. */
  void checkWrite() {
    checkAccess();
    recordProgress();
  }

  /** Fails the task unless the caller is the thread of a running task. */
  @SuppressWarnings("ReferenceEquality") // Threads are compared by identity.
  void checkAccess() {
    if (Thread.currentThread() != permittedThread) {
      throw failTask(
          TaskFailure.Kind.USER_CODE,
          "The job used an emitter, output, counter or values from another thread, or after its last call");
    }
  }

  /** Records a failure, and returns it for the caller to throw. */
  TaskFailure failTask(TaskFailure.Kind kind, String message) {
    return recordFailure(new TaskFailure(kind, message));
  }

  /** Returns {@code thrown}, for the caller to throw. */
  synchronized <T extends Throwable> T recordFailure(T thrown) {
    permittedThread = null;
    if (failure == null) {
      failure = thrown;
    }
    return thrown;
  }

  void throwIfFailed() {
    Throwable recorded = failure;
    if (recorded instanceof Error error) {
      throw error;
    }
    if (recorded != null) {
      throw (RuntimeException) recorded;
    }
  }

  /**
   * Throws the underlying failure if {@code thrown}, which left user code, is not the job's fault.
   */
  void throwIfEngineFault(Throwable thrown) {
    throwIfFailed();
    context.checkCancelled();
    if (thrown instanceof TaskFailure engineFailure) {
      throw engineFailure;
    }
    if (thrown instanceof OutOfMemoryError error) {
      throw error;
    }
  }

  /** Returns the failure to report for an exception that left user code. */
  TaskFailure toFailure(String summary, Throwable thrown) {
    throwIfEngineFault(thrown);
    return UserErrors.createFailure(summary, thrown);
  }

  /** Refuses all further output, which would otherwise be lost silently. */
  void revokeAccess() {
    permittedThread = null;
  }

  /** Flushes on behalf of user code. */
  void flushBatch(RecordBatch batch, RecordSink sink) {
    try {
      suspendInterrupt();
      batch.flushTo(sink);
      resumeInterrupt();
    } catch (RuntimeException | Error thrown) {
      recordFailure(thrown);
      throw thrown;
    }
  }

  /** Flushes on behalf of user code. */
  void flushRows(RowBuffer rows, RowSink sink) {
    try {
      rows.flushTo(sink);
    } catch (RuntimeException | Error thrown) {
      recordFailure(thrown);
      throw thrown;
    }
  }
}
