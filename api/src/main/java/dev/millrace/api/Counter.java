package dev.millrace.api;

/**
 * A named total in the job's report. One attempt of each task counts, and no skipped record does.
 */
public interface Counter {
  void add(long amount);

  default void increment() {
    add(1);
  }
}
