package dev.millrace.api;

/**
 * The calls that begin and end a job instance. The engine creates a new instance, with the
 * no-argument constructor, to map each split, to combine each split's output and to reduce each
 * partition.
 */
public interface Lifecycle {
  /** Called before any other method of this instance. */
  default void setUp(JobContext context) throws Exception {}

  /** Called last if {@link #setUp} returned, also when the task has failed. */
  default void tearDown() throws Exception {}
}
