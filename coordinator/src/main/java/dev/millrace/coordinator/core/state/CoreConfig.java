package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.table.manifest.SplitPlanner;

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
 * @param buildId the build of the process
 * @param taskCodeId it uses the results of another build only if that had this ID, unless it is
 *     empty
 * @param isolatesUsers whether jobs run with their submitters' rights
 */
public record CoreConfig(
    int heartbeatIntervalMillis,
    int workerTimeoutMillis,
    int maxActiveJobs,
    int maxActiveTasks,
    int maxReducerCount,
    int maxHistoryJobs,
    long heapBytes,
    String buildId,
    String taskCodeId,
    boolean isolatesUsers) {
  public static final long DEFAULT_NO_PROGRESS_TIMEOUT_MILLIS = 600_000;

  public static final CoreConfig DEFAULT =
      new CoreConfig(
          200, 10_000, 1_000, 2_000_000, SplitPlanner.MAX_REDUCER_COUNT, 1_000, 4L << 30, "");

  /** Creates the configuration of a build whose task code is unknown, without isolation. */
  public CoreConfig(
      int heartbeatIntervalMillis,
      int workerTimeoutMillis,
      int maxActiveJobs,
      int maxActiveTasks,
      int maxReducerCount,
      int maxHistoryJobs,
      long heapBytes,
      String buildId) {
    this(
        heartbeatIntervalMillis,
        workerTimeoutMillis,
        maxActiveJobs,
        maxActiveTasks,
        maxReducerCount,
        maxHistoryJobs,
        heapBytes,
        buildId,
        "",
        /* isolatesUsers= */ false);
  }

  /** Returns whether this build's tasks give the results that those of {@code job} have given. */
  public boolean hasTaskCodeOf(JobSubmitted job) {
    return job.getBuildId().equals(buildId)
        || (!taskCodeId.isEmpty() && job.getTaskCodeId().equals(taskCodeId));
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
