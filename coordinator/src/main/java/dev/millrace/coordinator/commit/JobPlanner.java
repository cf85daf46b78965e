package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.log.PlannedSplit;
import dev.millrace.protocol.message.Artifact;
import dev.millrace.protocol.message.InputRange;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.OutputPathChecker;
import dev.millrace.storage.SplitPlanner;
import dev.millrace.storage.StagingLayout;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Checks a submission against storage, and pins and splits its input. */
final class JobPlanner {
  private static final int MAX_REPORTED_SKIPPED_PATHS = 1_000;

  private final Storage storage;
  private final StoragePath stateDirectory;
  private final ArtifactStore artifacts;

  JobPlanner(Storage storage, StoragePath stateDirectory, ArtifactStore artifacts) {
    this.storage = storage;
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
      if (output.startsWith(storage.resolveCanonicalPath(stateDirectory))) {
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

  /** Does no I/O, and is synchronized so that concurrent large plans cannot exhaust the heap. */
  private synchronized JobPlan buildPlan(
      StorageOperation.PlanJob operation, InputManifest manifest, StoragePath output) {
    JobRequest request = operation.request();
    long splitBytes =
        request.hasSplitBytes()
            ? request.getSplitBytes()
            : SplitPlanner.computeDefaultSplitBytes(manifest.files());
    List<InputSplit> splits = SplitPlanner.planSplits(manifest.files(), splitBytes);
    StagingLayout layout =
        new StagingLayout(output, new UUID(operation.job().getHigh(), operation.job().getLow()));
    JobPlan.Builder plan =
        JobPlan.newBuilder()
            .setReducerCount(
                request.hasReducerCount()
                    ? request.getReducerCount()
                    : SplitPlanner.computeDefaultReducerCount(manifest.files()))
            .setOutputUri(output.toString())
            .setStagingUri(layout.getRoot().toString())
            .setAttemptDirectoryUri(layout.getAttemptDirectory().toString())
            .setBadRecordsUri(layout.getBadRecordDirectory().toString());
    manifest.skippedPaths().stream()
        .limit(MAX_REPORTED_SKIPPED_PATHS)
        .forEach(path -> plan.addSkippedInputUris(path.toString()));
    Map<StoragePath, String> uris = new HashMap<>(); // The ranges of one file share one string.
    for (InputSplit split : splits) {
      PlannedSplit.Builder planned =
          PlannedSplit.newBuilder().addAllHosts(manifest.findHosts(split));
      for (InputSplit.Range range : split.ranges()) {
        planned.addRanges(
            InputRange.newBuilder()
                .setUri(uris.computeIfAbsent(range.file().path(), StoragePath::toString))
                .setFileId(range.file().fileId())
                .setFileLength(range.file().length())
                .setModificationTimeNanos(range.file().modificationTimeNanos())
                .setOffset(range.offset())
                .setLength(range.length()));
      }
      plan.addSplits(planned);
    }
    return plan.build();
  }
}
