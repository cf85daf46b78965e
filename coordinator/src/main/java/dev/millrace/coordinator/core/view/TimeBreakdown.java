package dev.millrace.coordinator.core.view;

import java.util.List;

/**
 * A job's elapsed time in six parts. See {@code docs/status.md}.
 *
 * @param workers the lost or slow workers that cost the most, in descending order
 */
public record TimeBreakdown(
    long waitingMillis,
    long readingMillis,
    long computingMillis,
    long shufflingMillis,
    long writingMillis,
    long committingMillis,
    List<WorkerCostView> workers) {
  /**
   * What one worker's faults cost a job.
   *
   * @param lost whether it lost attempts or map outputs, as opposed to being only slow
   * @param taskMillis the time of discarded and repeated attempts, and the delay of slow ones
   */
  public record WorkerCostView(String workerId, boolean lost, long attemptCount, long taskMillis) {}
}
