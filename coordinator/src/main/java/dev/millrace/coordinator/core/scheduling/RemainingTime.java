package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.BoundedScan;
import dev.millrace.coordinator.core.graph.Attempt;
import dev.millrace.coordinator.core.graph.DurationModel;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.protocol.message.AttemptPhase;
import org.jspecify.annotations.Nullable;

/**
 * The time that a job still needs if it keeps the slots that it holds.
 *
 * @param isMeasured false if much of {@code millis} is the assumed cost of unmeasured reducers, or
 *     the job holds no slot and one is assumed, or an attempt is overdue and shows no progress
 */
public record RemainingTime(long millis, boolean isMeasured) {
  /** The assumed cost of a shuffled byte relative to an input byte, until a reducer is measured. */
  private static final double REDUCE_COST_FACTOR = 2;

  private static final double MAX_ASSUMED_FRACTION = 0.25;
  private static final long MIN_STALL_MILLIS = 2_000;

  /** Class loading and JIT compilation distort the duration of a shorter first attempt. */
  private static final long WARM_UP_MILLIS = 10_000;

  /** Returns null while the job has no representative task duration. */
  static @Nullable RemainingTime estimateForJob(Job job, int clusterSlotCount, long nowMillis) {
    // Running attempts include the maps that are queued at a worker.
    int heldSlotCount = Math.min(job.countRunningAttempts(), clusterSlotCount);
    int slotCount = Math.max(1, heldSlotCount);
    int mapCount =
        job.getMaps().feedsReducers()
            ? job.countAwaitedMaps()
            : countUnfinishedTasks(job.getMaps());
    boolean areReducesMeasured = hasRepresentativeDuration(job.getReduces(), nowMillis);
    if (!(hasRepresentativeDuration(job.getMaps(), nowMillis)
        || (mapCount == 0 && areReducesMeasured))) {
      return null;
    }
    double mapTaskMillis = (double) job.getMaps().getDurations().getTypicalMillis();
    double reduceTaskMillis = (double) job.getReduces().getDurations().getTypicalMillis();
    if (!areReducesMeasured && job.getMaps().feedsReducers()) {
      reduceTaskMillis =
          REDUCE_COST_FACTOR
              * job.getLedger().getShuffleRatio()
              * mapTaskMillis
              * job.getMaps().getTaskCount()
              / job.getReduces().getTaskCount();
    }
    double mapMillis =
        estimateStageMillis(job.getMaps(), mapCount, mapTaskMillis, slotCount, nowMillis);
    double reduceMillis =
        estimateFetchMillis(job, slotCount)
            + estimateStageMillis(
                job.getReduces(),
                countUnfinishedTasks(job.getReduces()),
                reduceTaskMillis,
                slotCount,
                nowMillis);
    double totalMillis = mapMillis + reduceMillis;
    return new RemainingTime(
        Math.round(totalMillis),
        heldSlotCount > 0
            && !hasOverdueAttempt(job.getMaps(), nowMillis)
            && !hasOverdueAttempt(job.getReduces(), nowMillis)
            && (areReducesMeasured || reduceMillis <= MAX_ASSUMED_FRACTION * totalMillis));
  }

  /** Nothing bounds an attempt that has stopped advancing for longer than its peers take in all. */
  private static boolean hasOverdueAttempt(Stage stage, long nowMillis) {
    return stage.getRunning().stream()
        .limit(BoundedScan.LIMIT)
        .anyMatch(
            attempt ->
                !isOvertaken(attempt)
                    && attempt.getProgress().getStalledMillis(nowMillis)
                        > Math.max(
                            MIN_STALL_MILLIS, attempt.getStepDurations().getTypicalMillis()));
  }

  /** Returns whether another attempt of its task has finished, or is expected to finish first. */
  private static boolean isOvertaken(Attempt attempt) {
    return !attempt.getTask().needsResult()
        || (attempt.isStraggling()
            && !attempt.getTask().getRunning().stream().allMatch(Attempt::isStraggling));
  }

  private static boolean hasRepresentativeDuration(Stage stage, long nowMillis) {
    DurationModel durations = stage.getDurations();
    return durations.hasWarmSample()
        || durations.getFinishedMillis() >= WARM_UP_MILLIS
        || (durations.getTypicalMillis() > 0
            && !stage.getRunning().isEmpty()
            && stage.getRunning().getFirst().getProgress().getStepMillis(nowMillis)
                >= WARM_UP_MILLIS);
  }

  private static double estimateFetchMillis(Job job, int slotCount) {
    double fetchedFraction =
        job.getFetchingReducers().stream()
            .limit(BoundedScan.LIMIT)
            .mapToDouble(attempt -> attempt.getProgress().getFraction())
            .average()
            .orElse(0);
    double fetchCount =
        job.getReduces().getPending().size()
            + job.getFetchingReducers().size() * (1 - fetchedFraction);
    return (double) job.getFetchDurations().getTypicalMillis()
        * fetchCount
        / Math.clamp(countUnfinishedTasks(job.getReduces()), 1, slotCount);
  }

  /** A stage ends no sooner than a large task, such as a skewed partition, that it is running. */
  private static double estimateStageMillis(
      Stage stage, int taskCount, double taskMillis, int slotCount, long nowMillis) {
    if (taskCount == 0) {
      return 0;
    }
    double waveCount =
        Math.max(0, taskCount - JobExplainer.estimateRunningProgress(stage))
            / Math.min(taskCount, slotCount);
    return stage.getRunning().stream()
        .limit(BoundedScan.LIMIT)
        .mapToDouble(
            attempt ->
                isOvertaken(attempt) || attempt.getProgress().getPhase() == AttemptPhase.FETCHING
                    ? 0
                    : attempt.getProgress().estimateRemainingMillis(nowMillis))
        .reduce(waveCount * taskMillis, Math::max);
  }

  private static int countUnfinishedTasks(Stage stage) {
    return stage.getTaskCount() - stage.getWinners().getWinnerCount();
  }
}
