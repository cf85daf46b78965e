package dev.millrace.coordinator.core.scheduling;

import static java.util.Objects.requireNonNull;

import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the disks quiet while a job ends. Maps of a lower priority would take each slot that it
 * frees, and its last reads and the syncing of its output would queue behind theirs.
 */
final class TailGuard {
  private static final long MAX_DURATION_MILLIS = 3_000;

  /** Of the time that the job has run, which bounds the slot time that is left unused. */
  private static final double MAX_DURATION_FRACTION = 0.15;

  private @Nullable Job endingJob;
  private long endMillis;

  /** Notes that {@code job}, which has run for {@code ageMillis}, has started an attempt. */
  void onAttemptStarted(Job job, long ageMillis, long nowMillis) {
    boolean isOutranked =
        isActive(nowMillis)
            && requireNonNull(endingJob).getLedger().getPriority() > job.getLedger().getPriority();
    if (!job.isSmall()
        && job.findRunnableStage() == null
        && !isOutranked
        && job.getInput().isColocatedWithWorkers()) {
      endingJob = job;
      endMillis =
          nowMillis
              + Math.min(MAX_DURATION_MILLIS, (long) (MAX_DURATION_FRACTION * (double) ageMillis));
    }
  }

  boolean blocksStage(Stage stage, long nowMillis) {
    Job job = stage.getJob();
    return isActive(nowMillis)
        && stage.isMap()
        && !job.isSmall()
        && job.getLedger().getPriority() < requireNonNull(endingJob).getLedger().getPriority();
  }

  private boolean isActive(long nowMillis) {
    if (endingJob != null && (nowMillis >= endMillis || endingJob.isRemoved())) {
      endingJob = null;
    }
    return endingJob != null;
  }
}
