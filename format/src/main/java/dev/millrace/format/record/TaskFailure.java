package dev.millrace.format.record;

import dev.millrace.storage.IoErrors;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ends a task attempt. The message is complete and is shown to the user without a stack trace. */
public final class TaskFailure extends RuntimeException {

  /** Why the attempt failed. Each name is also a name of the protocol's {@code FailureCause}. */
  public enum Kind {
    /** User code threw, exited or broke a rule of the API. */
    USER_CODE,
    MEMORY_LIMIT,
    SCRATCH_LIMIT,
    INPUT_CHANGED,
    /** No retry can succeed: an unloadable program, or corrupt or binary input. */
    INVALID_JOB,
    STORAGE_UNAVAILABLE,
    /** A full or corrupt local disk. */
    WORKER_FAULT,
    /** The task or another process wrote to one of the job's files. */
    ARTIFACT_MODIFIED,
    /**
     * User code failed on an errno such as ENOSPC, which the job or its machine may have caused.
     */
    RESOURCE_ERROR,
    /** Storage refused a request, and would refuse it again if this worker repeated it. */
    STORAGE_REFUSED,
    PATH_NOT_SHARED,
    /** A reducer cannot use what it has fetched, and must start again. */
    GROUP_ABORTED,
    CANCELLED
  }

  private final Kind kind;

  public TaskFailure(Kind kind, String message) {
    this(kind, message, null);
  }

  public TaskFailure(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /**
   * Returns the failure for an error of the worker's disk, which spends none of a task's retries.
   */
  public static TaskFailure forDiskError(IOException cause) {
    return new TaskFailure(
        Kind.WORKER_FAULT,
        "The worker's scratch disk failed: " + IoErrors.describeFailure(cause),
        cause);
  }

  public static TaskFailure forCounterOverflow(String name) {
    return new TaskFailure(
        Kind.USER_CODE, "Counter \"" + name + "\" overflows a signed 64-bit integer");
  }

  public Kind getKind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
