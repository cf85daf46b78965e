package dev.millrace.coordinator.simulation;

import java.util.function.Supplier;

/** What every run must satisfy. */
enum Invariant {
  /**
   * A deterministic job's files hold exactly the data that one build gives for their partitions.
   */
  P1_OUTPUT_EQUALS_SEQUENTIAL_RUN,
  /** An output directory appears at most once, complete, and never for a job reported as failed. */
  P2_OUTPUT_IS_ALL_OR_NOTHING,
  /**
   * No fault, power loss included, undoes an acceptance, commit or failure that a client has seen.
   */
  P3_REPORTS_ARE_FINAL,
  /** An output task with a durable winner runs again only if its file or input version was lost. */
  P4_COMMITTED_TASKS_ARE_NOT_RERUN,
  /**
   * Once only {@link LastingFaults} remain, every job ends, and fails only for a reason of its own.
   */
  P5_JOBS_FINISH,
  /** All reducers of a committed job consumed the same version of every map. */
  S1_MAP_VERSIONS_ARE_NOT_MIXED,
  /** Counters come from one attempt of each task: the one whose file was committed. */
  S3_ONE_ATTEMPT_COUNTS,
  /** Unless verification is off, each stage of a published job has a task that finished twice. */
  STAGES_ARE_VERIFIED,
  /** A committed output stays at its path, and a job that fails leaves the one it would replace. */
  OUTPUT_IS_OLD_OR_NEW,
  /**
   * A rerun reattaches only to an output that is still the job's result, and is refused only if its
   * result differs. It replaces only a different output, and only if it asks to overwrite.
   */
  RERUNS_COMPARE_OUTPUTS,
  /** One request ID starts one run, however often it is delivered. */
  RETRIES_DO_NOT_RUN,
  /** Each published entry has the mode of the output that it replaces, or else obeys the umask. */
  OUTPUT_KEEPS_PERMISSIONS,
  /** Each index is written once, by the latest leader, and a confirmed record is never lost. */
  LOG_IS_LINEAR,
  /** A new leader's state equals a replay of every batch ever written, whatever was compacted. */
  RECOVERY_IS_EXACT,
  /** An ended job leaves no file in staging or on a connected worker. */
  FILES_ARE_RECLAIMED;

  void check(boolean condition, Supplier<String> detail) {
    if (!condition) {
      throw new AssertionError(this + ": " + detail.get());
    }
  }
}
