package dev.millrace.worker.core;

import dev.millrace.protocol.message.JobKey;
import dev.millrace.worker.disk.DiskHealth;
import dev.millrace.worker.disk.JobPaths;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The data directories, and the one queue that executes {@link DiskAction}s in order. */
public interface Disks {
  /** Returns where the artifacts of {@code job} are, or will be installed. */
  JobPaths getHomePaths(JobKey job);

  List<JobPaths> listAllPaths(JobKey job);

  boolean isOnFailedDisk(Path file);

  DiskHealth getHealth(JobPaths paths);

  void submitActions(List<DiskAction> actions);

  /**
   * Calls {@code callback}, before the queue continues, with false if a rename or a deletion has
   * failed.
   */
  void submitActions(List<DiskAction> actions, Consumer<Boolean> callback);
}
