package dev.millrace.coordinator.core.state;

import dev.millrace.storage.SplitPlanner;

/**
 * Timeouts and limits of the state machine.
 *
 * @param heartbeatIntervalMillis the interval in a small cluster; it grows with the worker count
 * @param workerTimeoutMillis the silence after which a connected worker counts as lost
 * @param maxActiveJobs the limit on jobs that are queued or running
 * @param maxActiveTasks the limit on the tasks of those jobs together
 * @param maxReducerCount the limit on one job's reduce tasks
 * @param maxHistoryJobs the number of ended jobs that status queries can still find
 * @param heapBytes the heap of the process, of which active and ended jobs may each retain a share
 * @param buildId the build of the process, and the only one whose task results it uses
 */
public record CoreConfig(
    int heartbeatIntervalMillis,
    int workerTimeoutMillis,
    int maxActiveJobs,
    int maxActiveTasks,
    int maxReducerCount,
    int maxHistoryJobs,
    long heapBytes,
    String buildId) {
  public static final long DEFAULT_NO_PROGRESS_TIMEOUT_MILLIS = 600_000;

  public static final CoreConfig DEFAULT =
      new CoreConfig(
          200, 10_000, 1_000, 2_000_000, SplitPlanner.MAX_REDUCER_COUNT, 1_000, 4L << 30, "");

  public CoreConfig withBuildId(String newBuildId) {
    return new CoreConfig(
        heartbeatIntervalMillis,
        workerTimeoutMillis,
        maxActiveJobs,
        maxActiveTasks,
        maxReducerCount,
        maxHistoryJobs,
        heapBytes,
        newBuildId);
  }

  /** Returns the size of all active jobs above which the one with the largest results fails. */
  public long getMaxResultBytes() {
    return heapBytes / 2;
  }

  /** Returns the size of all active jobs above which no further job is admitted. */
  public long getMaxActiveBytes() {
    return heapBytes / 3;
  }

  /** Returns the size above which the history drops the file lists of its oldest reports. */
  public long getMaxHistoryBytes() {
    return heapBytes / 16;
  }
}
