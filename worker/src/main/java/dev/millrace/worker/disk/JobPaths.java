package dev.millrace.worker.disk;

import dev.millrace.protocol.AttemptNames;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.AttemptId;
import dev.millrace.protocol.message.JobKey;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The paths of one job's files in a data directory, on which a worker and its executors agree.
 * Executors write only below the task directory.
 */
public record JobPaths(Path directory) {
  public static JobPaths of(Path dataDirectory, JobKey job) {
    return new JobPaths(
        getJobsDirectory(dataDirectory).resolve(new UUID(job.getHigh(), job.getLow()).toString()));
  }

  static Path getJobsDirectory(Path dataDirectory) {
    return dataDirectory.resolve("jobs");
  }

  Path getDataDirectory() {
    return directory.resolve("../..").normalize();
  }

  public Path getArtifactDirectory() {
    return directory.resolve("artifacts");
  }

  public Path getMapOutputFile(AttemptId attempt) {
    return directory.resolve(AttemptNames.formatName(attempt) + ".out");
  }

  public Path getTaskDirectory() {
    return directory.resolve("tasks");
  }

  /**
   * Returns where an attempt writes the file that the worker moves to {@link #getMapOutputFile}.
   */
  public Path getUnfinishedOutputFile(AttemptId attempt) {
    return getTaskDirectory().resolve(AttemptNames.formatName(attempt) + ".unfinished");
  }

  public Path getScratchDirectory(AttemptId attempt) {
    return getTaskDirectory().resolve(AttemptNames.formatName(attempt) + ".scratch");
  }

  public Path getPartialShuffleFile(long writeIndex) {
    return directory.resolve("shuffle-" + writeIndex + ".partial");
  }

  Path getPartialArtifactFile(Artifact artifact) {
    return directory.resolve(artifact.getSha256() + ".partial");
  }

  Path getInventoryFile() {
    return directory.resolve("inventory");
  }
}
