package dev.millrace.coordinator.core.job;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.state.ClusterState;
import dev.millrace.coordinator.core.state.LogicalClock;
import dev.millrace.coordinator.core.state.Outbox;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.LogRecord;
import dev.millrace.protocol.log.UnownedStaging;
import dev.millrace.protocol.message.JobKey;
import java.time.Duration;
import java.util.List;

/**
 * Deletes the staging directories that no job owns. Each path is logged before it is created, so a
 * successor knows it. A paused predecessor or a timed-out request can create it after a deletion,
 * so the deletion is repeated at doubling intervals.
 */
final class StagingSweeper {
  private static final long MIN_INTERVAL_MILLIS = 1_000;
  private static final long MAX_INTERVAL_MILLIS = Duration.ofDays(7).toMillis();

  /** Above this count, which only a flood of refused submissions reaches, a path is swept once. */
  private static final int MAX_TRACKED_PATHS = 10_000;

  private final ClusterState state;
  private final Outbox outbox;
  private final LogicalClock clock;
  private final StorageDispatcher dispatcher;

  StagingSweeper(
      ClusterState state, Outbox outbox, LogicalClock clock, StorageDispatcher dispatcher) {
    this.state = state;
    this.outbox = outbox;
    this.clock = clock;
    this.dispatcher = dispatcher;
  }

  /**
   * Logs the staging path of {@code plan}, and runs {@code onDurable} once a successor would know
   * it.
   */
  void trackStaging(JobKey job, JobPlan plan, Runnable onDurable) {
    outbox.appendRecord(LogRecord.newBuilder().setStagingTracked(describeStaging(job, plan)));
    outbox.runWhenDurable(onDurable);
  }

  /** Starts sweeping a tracked path. */
  void sweepStaging(JobKey job, JobPlan plan) {
    deleteRepeatedly(describeStaging(job, plan), MIN_INTERVAL_MILLIS);
  }

  /** Starts sweeping the paths that predecessors tracked. */
  void resumeSweeps() {
    List.copyOf(state.getUnownedStaging())
        .forEach(staging -> deleteRepeatedly(staging, MIN_INTERVAL_MILLIS));
  }

  private void deleteRepeatedly(UnownedStaging staging, long intervalMillis) {
    new StorageSequence(dispatcher, outbox, clock)
        .runOperation(
            new StorageOperation.DeleteStaging(staging.getJob(), staging.getUri()),
            _ -> {
              if (intervalMillis > MAX_INTERVAL_MILLIS
                  || state.getUnownedStaging().size() > MAX_TRACKED_PATHS) {
                outbox.appendRecord(LogRecord.newBuilder().setStagingUntracked(staging));
              } else {
                clock.scheduleTimer(
                    intervalMillis, () -> deleteRepeatedly(staging, 2 * intervalMillis));
              }
            });
  }

  private static UnownedStaging describeStaging(JobKey job, JobPlan plan) {
    return UnownedStaging.newBuilder().setJob(job).setUri(plan.getStagingUri()).build();
  }
}
