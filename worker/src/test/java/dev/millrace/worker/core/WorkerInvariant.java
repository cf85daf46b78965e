package dev.millrace.worker.core;

/** What the worker's state machine guarantees in every order of events. */
enum WorkerInvariant {
  /** Each started attempt, and each copy that is not cancelled, is reported ended exactly once. */
  ENDED_EXACTLY_ONCE,

  /** A registration lists exactly the attempts that the earlier messages imply. */
  REGISTRATION_MATCHES_REPORTS,

  /** The inventory lists exactly the outputs that exist and are served. */
  INVENTORY_MATCHES_FILES,

  /** A job that the leader has defined is served, whatever became of an earlier definition. */
  DEFINED_JOB_IS_SERVED,

  /**
   * The first queued group does not fit into the idle slots, unless the executors are at their
   * limit. A cancelled group that its executor still runs occupies its slots for 300 ms, or for 10
   * s if the queued group is of the same job.
   */
  NO_IDLE_SLOT,

  /**
   * Attempts that may run user code need at most the memory of the worker's slots, and there are at
   * most about twice as many executors as slots.
   */
  MEMORY_IS_BOUNDED,

  /** A cancelled attempt ends at once, and is neither sent to an executor nor successful. */
  CANCELLATION_IS_FINAL,

  /** A task thread gets one group at a time, after its job, user, tokens, heap and directory. */
  EXECUTOR_IS_PREPARED,

  /** Nothing remains of a failed attempt or a removed job, on a disk or in an executor. */
  NOTHING_LEAKS,

  /**
   * An exit is charged only to the member that ran in an unshared executor, and a limit only to one
   * that ran alone. An attempt is interrupted by at most one shared executor's exit.
   */
  ONLY_THE_CAUSE_IS_CHARGED,
  /** Only the newest leader's messages take effect. */
  ONE_LEADER;

  void check(boolean holds, Object subject) {
    if (!holds) {
      throw new AssertionError(name() + " is violated by " + subject);
    }
  }

  void checkEqual(Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new AssertionError(name() + " is violated: expected " + expected + ", got " + actual);
    }
  }
}
