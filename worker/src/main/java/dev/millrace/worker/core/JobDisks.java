package dev.millrace.worker.core;

import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import dev.millrace.worker.disk.DiskHealth;
import dev.millrace.worker.disk.JobPaths;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Which data directory holds the files of each of a job's attempts. */
final class JobDisks {
  private final JobKey job;
  private final Disks disks;
  private final Map<AttemptId, JobPaths> pathsByAttempt = new HashMap<>();
  private List<JobPaths> installedPaths = List.of();
  private int selectionCount;

  JobDisks(JobKey job, Disks disks) {
    this.job = job;
    this.disks = disks;
    selectionCount = job.hashCode(); // Jobs with one attempt here do not all use the same disk.
  }

  /** Returns where the job's artifacts are, or will be installed. */
  JobPaths getHomePaths() {
    return disks.getHomePaths(job);
  }

  List<JobPaths> listAllPaths() {
    return disks.listAllPaths(job);
  }

  void setInstalledPaths(List<JobPaths> paths) {
    installedPaths = List.copyOf(paths);
  }

  /** Returns the job's directories on healthy disks in turn. */
  JobPaths selectPaths() {
    List<JobPaths> usable =
        installedPaths.stream().filter(paths -> !disks.isOnFailedDisk(paths.directory())).toList();
    return usable.isEmpty()
        ? getHomePaths()
        : usable.get(Math.floorMod(selectionCount++, usable.size()));
  }

  /** Returns the directory of {@code attempt}, which the first call selects. */
  JobPaths assignPaths(AttemptId attempt) {
    return pathsByAttempt.computeIfAbsent(attempt, _ -> selectPaths());
  }

  /** Returns whether the home disk, or the one that {@code attempt} has been assigned, matches. */
  boolean usesDisk(AttemptId attempt, Predicate<DiskHealth> condition) {
    JobPaths paths = pathsByAttempt.get(attempt);
    return condition.test(disks.getHealth(getHomePaths()))
        || (paths != null && condition.test(disks.getHealth(paths)));
  }

  void setPaths(AttemptId attempt, JobPaths paths) {
    pathsByAttempt.put(attempt, paths);
  }

  /** Forgets an attempt whose files the caller deletes, and returns its directory. */
  JobPaths releasePaths(AttemptId attempt) {
    JobPaths paths = pathsByAttempt.remove(attempt);
    return paths != null ? paths : getHomePaths();
  }
}
