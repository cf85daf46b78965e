package dev.millrace.coordinator.core.graph;

/** Keeps an index in another package consistent with the {@link TaskGraph}. */
public interface GraphListener {
  /** The job's pending tasks, attempts or hold have changed. */
  default void onJobChanged(Job job) {}

  /** The attempt has ended. A result of it is not recorded yet. */
  default void onAttemptEnded(Attempt attempt) {}

  /** The job has been defined on a worker. */
  default void onWorkerJoined(JobWorker jobWorker) {}

  /** The worker's first reducer of the job has started to fetch, or its last one has stopped. */
  default void onFetchingChanged(JobWorker jobWorker, boolean isFetching) {}
}
