package dev.millrace.bench.compare;

import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.util.List;

/** A system under test that is set up to run one job repeatedly. */
interface Engine {
  String getName();

  /** Returns whether the engine promises that a key's values stay in input order. */
  default boolean preservesValueOrder() {
    return true;
  }

  /** Runs the job and returns the seconds from submission to complete output. */
  double runJob(StoragePath output) throws IOException, InterruptedException;

  /** Returns once the engine has started, or has cleaned up after the previous job. */
  default void waitUntilReady() throws IOException {}

  /** Returns the processes whose trees hold all the work. May be called from any thread. */
  List<ProcessHandle> getProcesses();

  default void stopProcesses() throws IOException, InterruptedException {}
}
