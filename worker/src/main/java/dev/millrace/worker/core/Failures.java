package dev.millrace.worker.core;

import dev.millrace.protocol.config.ByteSizes;
import dev.millrace.protocol.message.AttemptFailure;
import dev.millrace.protocol.message.FailureCause;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Describes the failures that the daemon observes itself. */
public final class Failures {
  static final AttemptFailure DISK_HUNG =
      create(FailureCause.WORKER_FAULT, "the disk with the job's files does not respond");
  public static final AttemptFailure DISK_FAILED =
      create(FailureCause.WORKER_FAULT, "the disk with the job's files has failed");
  static final AttemptFailure TOO_MANY_RESULTS =
      create(
          FailureCause.INVALID_JOB,
          "the results of the job's tasks exceed a worker's memory; use a larger --split-size, fewer"
              + " reducers, counters or output partitions, or more workers");
  public static final AttemptFailure CANCELLED =
      create(FailureCause.CANCELLED, "the attempt was cancelled");
  public static final AttemptFailure GROUP_ABORTED =
      create(FailureCause.GROUP_ABORTED, "another partition of its group failed");

  /** The exit code of a JVM that cannot initialize, for example because of an invalid option. */
  public static final int FAILED_START_EXIT_CODE = 1;

  // What -XX:+ExitOnOutOfMemoryError prints before the JVM exits.
  private static final Pattern OUT_OF_MEMORY =
      Pattern.compile("Terminating due to (java.lang.OutOfMemoryError.*)");
  // Timing decides whether the JVM or the executor's HeapGuard notices a full heap first.
  private static final List<String> FULL_HEAP_REASONS =
      List.of("Java heap space", "GC overhead limit exceeded");

  private static final int SIGNAL_EXIT_BASE = 128;
  private static final Map<Integer, String> TERMINATION_SIGNALS =
      Map.of(1, "SIGHUP", 2, "SIGINT", 9, "SIGKILL", 15, "SIGTERM");

  private Failures() {}

  public static AttemptFailure create(FailureCause cause, String message) {
    return AttemptFailure.newBuilder().setCause(cause).setMessage(message).build();
  }

  /**
   * Returns whether {@code failure} blames the task, although a failed disk has the same symptom.
   */
  public static boolean isPossibleDiskFailure(AttemptFailure failure) {
    return switch (failure.getCause()) {
      case USER_CODE, EXECUTOR_EXIT, NO_PROGRESS, INVALID_JOB, ARTIFACT_MODIFIED, RESOURCE_ERROR ->
          true;
      default -> false;
    };
  }

  static AttemptFailure attributeToDisk(AttemptFailure symptom) {
    return create(
        FailureCause.WORKER_FAULT, DISK_FAILED.getMessage() + "; " + symptom.getMessage());
  }

  /** Appends to a memory failure what the executor last reported of the attempt's data. */
  static AttemptFailure addDataDescription(AttemptFailure failure, String description) {
    return failure.getCause() != FailureCause.MEMORY_LIMIT || description.isEmpty()
        ? failure
        : create(failure.getCause(), failure.getMessage() + ". " + description);
  }

  /** The message is one line, because a job's status shows no more. */
  static AttemptFailure describeFailedStart(
      int exitCode, String output, boolean isPermanent, boolean hasJobHeapSize) {
    FailureCause cause = FailureCause.WORKER_FAULT;
    String advice = "";
    if (isPermanent) {
      cause = FailureCause.NO_EXECUTOR;
      advice = ", and none has ever started; check worker.executor-options";
    } else if (hasJobHeapSize && exitCode == FAILED_START_EXIT_CODE) {
      cause = FailureCause.RESOURCE_ERROR;
      advice = " with the job's --task-memory; compare it with worker.executor-options";
    }
    return create(
        cause,
        "cannot start an executor (exit code %d)%s: %s"
            .formatted(exitCode, advice, output.strip().replaceAll("\\s*\\R\\s*", " ")));
  }

  /** Explains an exit, during an attempt, that the worker did not cause. */
  static AttemptFailure describeExit(int exitCode, String output, long taskMemoryBytes) {
    Matcher outOfMemory = OUT_OF_MEMORY.matcher(output);
    if (outOfMemory.find()) {
      return create(
          FailureCause.MEMORY_LIMIT,
          "the task exceeded its memory limit of "
              + ByteSizes.formatBytes(taskMemoryBytes)
              + " ("
              + outOfMemory
                  .group(1)
                  .replaceFirst(
                      "(" + String.join("|", FULL_HEAP_REASONS) + ").*",
                      String.join(" or ", FULL_HEAP_REASONS))
              + "); keep less data in memory, or raise --task-memory");
    }
    String signal = TERMINATION_SIGNALS.get(exitCode - SIGNAL_EXIT_BASE);
    if (signal != null) {
      return create(
          FailureCause.EXECUTOR_KILLED,
          "the executor was killed by " + signal + ", which the worker did not send");
    }
    return create(
        FailureCause.EXECUTOR_EXIT,
        "the executor exited with code "
            + exitCode
            + " during the task"
            + (output.isBlank() ? "; does the job call System.exit?" : ":\n" + output.strip()));
  }
}
