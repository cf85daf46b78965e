package dev.millrace.coordinator.core.scheduling;

import dev.millrace.coordinator.core.cluster.Worker;
import dev.millrace.coordinator.core.graph.Job;
import dev.millrace.coordinator.core.graph.JobWorker;

/**
 * Limits the preemptions of a job whose attempts fail on storage. It would waste most slots that it
 * took, but only an attempt can show that storage has returned, or works on another worker.
 */
final class StorageProbes {
  private static final long MIN_DELAY_MILLIS = 2_000;
  private static final long MAX_DELAY_MILLIS = 30_000;

  private long lastPreemptionMillis;
  private long delayMillis;

  /** A worker on which {@code job} has failed is tried only after twice the delay. */
  boolean allowsPreemption(Job job, Worker worker, long nowMillis) {
    if (!job.isStorageUnavailable()) {
      delayMillis = 0;
    }
    JobWorker jobWorker = job.findJobWorker(worker);
    boolean hasFailed = jobWorker != null && jobWorker.getConsecutiveFailureCount() > 0;
    return nowMillis - lastPreemptionMillis >= (hasFailed ? 2 : 1) * delayMillis;
  }

  void recordPreemption(Job job, long nowMillis) {
    if (job.isStorageUnavailable()) {
      lastPreemptionMillis = nowMillis;
      delayMillis = Math.clamp(2 * delayMillis, MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
    }
  }
}
