package dev.millrace.worker.executor;

import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.DefineJob;
import dev.millrace.protocol.message.ExecutorSettings;
import dev.millrace.worker.disk.ArtifactCache;
import dev.millrace.worker.disk.JobPaths;
import dev.millrace.worker.shuffle.ShuffleKeys;
import dev.millrace.worker.shuffle.client.LocationTable;
import java.nio.file.Files;
import java.nio.file.Path;

/** What an executor knows of one job. */
final class ExecutorJob {
  final DefineJob definition;
  final JobSettings settings;
  final JobPaths paths;
  final ShuffleKeys keys;
  final LocationTable locations;

  ExecutorJob(DefineJob definition, ExecutorSettings executorSettings) {
    this.definition = definition;
    settings = new JobSettings(definition.getProgram().getSettingsMap());
    paths = JobPaths.of(Path.of(executorSettings.getDataDirectory()), definition.getJob());
    keys = new ShuffleKeys(definition, executorSettings.getOffLoopback());
    locations = new LocationTable(definition.getMapCount());
  }

  /** Reports damage as a worker fault, after which the worker installs the artifacts again. */
  void checkArtifactsBeforeAttempt() {
    for (Artifact artifact : definition.getProgram().getArtifactsList()) {
      if (!ArtifactCache.isUnmodified(artifact, paths)) {
        throw new TaskFailure(
            TaskFailure.Kind.WORKER_FAULT, getFile(artifact) + " was deleted or modified");
      }
    }
  }

  /** Fails the job if it wrote to an artifact, which file permissions do not prevent for root. */
  void checkArtifactsAfterAttempt() {
    for (Artifact artifact : definition.getProgram().getArtifactsList()) {
      if (!ArtifactCache.isUnmodified(artifact, paths) && Files.exists(getFile(artifact))) {
        throw new TaskFailure(
            TaskFailure.Kind.INVALID_JOB,
            "The job modified its file "
                + artifact.getName()
                + ", which tasks share; modify a copy");
      }
    }
  }

  private Path getFile(Artifact artifact) {
    return paths.getArtifactDirectory().resolve(artifact.getName());
  }
}
