package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.InputRange;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.OutputPathChecker;
import dev.millrace.storage.StagingLayout;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Checks a submission against storage, and pins its input. */
final class SubmissionChecker {
  private static final int MAX_REPORTED_SKIPPED_PATHS = 1_000;

  private final Storage storage;
  private final Storage stateStorage;
  private final StoragePath stateDirectory;
  private final ArtifactStore artifacts;

  SubmissionChecker(
      Storage storage, Storage stateStorage, StoragePath stateDirectory, ArtifactStore artifacts) {
    this.storage = storage;
    this.stateStorage = stateStorage;
    this.stateDirectory = stateDirectory;
    this.artifacts = artifacts;
  }

  StorageResult planJob(StorageOperation.PlanJob operation) throws StorageException {
    JobRequest request = operation.request();
    try {
      StoragePath output = storage.resolveCanonicalPath(StoragePath.parse(request.getOutputUri()));
      if (storage.exists(output)) {
        return new StorageResult.OutputExists();
      }
      // On HDFS this also refuses a job that could read the log under the coordinator's name.
      Storage resolver = stateDirectory.isLocal() ? stateStorage : storage;
      if (output.startsWith(resolver.resolveCanonicalPath(stateDirectory))) {
        return new StorageResult.Failed(
            "Output " + output + " is inside the coordinator's state directory");
      }
      Optional<String> conflict = OutputPathChecker.findNestingConflict(storage, output);
      if (conflict.isPresent()) {
        return new StorageResult.Failed(conflict.get());
      }
      for (Artifact artifact : request.getProgram().getArtifactsList()) {
        if (artifacts
            .findArtifact(artifact.getSha256())
            .filter(file -> file.length() == artifact.getLength())
            .isEmpty()) {
          return new StorageResult.Failed(
              "Artifact "
                  + artifact.getName()
                  + " of "
                  + artifact.getLength()
                  + " bytes with SHA-256 "
                  + artifact.getSha256()
                  + " has not been uploaded");
        }
      }
      InputManifest manifest =
          InputManifest.pinInputs(
              storage, request.getInputUrisList().stream().map(StoragePath::parse).toList());
      return new StorageResult.Planned(buildPlan(operation, manifest, output));
    } catch (IllegalArgumentException e) {
      return new StorageResult.Failed(String.valueOf(e.getMessage()));
    }
  }

  /** Checks that the coordinator still sees the pinned files of {@code ranges}. */
  StorageResult verifyInput(List<InputRange> ranges) throws StorageException {
    for (InputRange range : ranges) {
      new InputFile(
              StoragePath.parse(range.getUri()),
              range.getFileId(),
              range.getFileLength(),
              range.getModificationTimeNanos())
          .verifyUnchanged(storage);
    }
    return new StorageResult.Done();
  }

  private static JobPlan buildPlan(
      StorageOperation.PlanJob operation, InputManifest manifest, StoragePath output) {
    StagingLayout layout =
        new StagingLayout(output, new UUID(operation.job().getHigh(), operation.job().getLow()));
    JobPlan.Builder plan =
        JobPlanner.planTasks(operation.request(), manifest)
            .setOutputUri(output.toString())
            .setStagingUri(layout.getRoot().toString())
            .setAttemptDirectoryUri(layout.getAttemptDirectory().toString())
            .setBadRecordsUri(layout.getBadRecordDirectory().toString());
    manifest.skippedPaths().stream()
        .limit(MAX_REPORTED_SKIPPED_PATHS)
        .forEach(path -> plan.addSkippedInputUris(path.toString()));
    return plan.build();
  }
}
