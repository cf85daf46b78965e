package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import dev.millrace.coordinator.core.state.LogicalClock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the disks quiet while a job ends. Maps of a lower priority would take each slot that it
 * frees, and its last reads and the syncing of its output would queue behind theirs.
 */
final class TailGuard {
  private static final long MAX_DURATION_MILLIS = 3_000;

  /** Of the time that the job has run, which bounds the slot time that is left unused. */
  private static final double MAX_DURATION_FRACTION = 0.15;

  private final LogicalClock clock;
  private @Nullable Job endingJob;
  private long endMillis;

  TailGuard(LogicalClock clock) {
    this.clock = clock;
  }

  /** Notes that {@code job}, which has run for {@code ageMillis}, has started an attempt. */
  void onAttemptStarted(Job job, long ageMillis) {
    if (!job.isSmall()
        && isInLastWave(job)
        && !isOutranked(job)
        && job.getInput().isColocatedWithWorkers()) {
      endingJob = job;
      endMillis =
          clock.getActiveMillis()
              + Math.min(MAX_DURATION_MILLIS, (long) (MAX_DURATION_FRACTION * (double) ageMillis));
    }
  }

  boolean blocksStage(Stage stage) {
    return isOutranked(stage.getJob()) && stage.isMap() && !stage.getJob().isSmall();
  }

  /** The limit on waiting reducers may hold some back, until they get the last maps' slots. */
  private static boolean isInLastWave(Job job) {
    return job.findRunnableStage() == null
        || (job.getMaps().getPending().isEmpty()
            && job.getReduces().getPending().size() <= job.getMaps().getRunningCount());
  }

  private boolean isOutranked(Job job) {
    if (endingJob != null && (clock.getActiveMillis() >= endMillis || endingJob.isRemoved())) {
      endingJob = null;
    }
    return endingJob != null && job.getLedger().getPriority() < endingJob.getLedger().getPriority();
  }
}
