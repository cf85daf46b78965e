package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.util.random.RandomGenerator;

/**
 * Performs the storage operations that the state machine requests. Thread-safe if {@code random}
 * is.
 */
public final class StorageOperationRunner {
  private final Storage stateStorage;
  private final StoragePath stateDirectory;
  private final ArtifactStore artifacts;
  private final RandomGenerator random;

  public StorageOperationRunner(
      Storage stateStorage,
      StoragePath stateDirectory,
      ArtifactStore artifacts,
      RandomGenerator random) {
    this.stateStorage = stateStorage;
    this.stateDirectory = stateDirectory;
    this.artifacts = artifacts;
    this.random = random;
  }

  /**
   * Reaches the job's input and output through {@code storage}, which has its submitter's rights.
   */
  public StorageResult runOperation(StorageOperation operation, Storage storage) {
    var planner = new SubmissionChecker(storage, stateStorage, stateDirectory, artifacts);
    try {
      return switch (operation) {
        case StorageOperation.PlanJob plan -> planner.planJob(plan);
        case StorageOperation.VerifyInput verify -> planner.verifyInput(verify.ranges());
        case StorageOperation.CompareJob compare ->
            new StorageResult.Compared(
                new JobComparator(storage, compare.earlier()).findDifference());
        case StorageOperation.VerifyStaging verify ->
            new StagingDirectory(storage, verify.plan()).verifyState(verify.outputIdentity());
        case StorageOperation.DeleteAttemptFiles delete -> {
          new StagingDirectory(storage, delete.plan()).deleteAttemptFiles();
          yield new StorageResult.Done();
        }
        case StorageOperation.CreateStaging create ->
            new StorageResult.Assembled(
                new StagingDirectory(storage, create.plan()).create(random.nextLong()));
        case StorageOperation.AssembleOutput assemble ->
            new OutputAssembler(storage, assemble).assembleOutput(random.nextLong());
        case StorageOperation.PublishOutput publish ->
            new OutputPublisher(storage, publish.plan(), publish.round(), publish.outputIdentity())
                .publishOutput(publish.fileCount());
        case StorageOperation.TombstoneOutput tombstone ->
            new OutputPublisher(
                    storage, tombstone.plan(), tombstone.round(), tombstone.outputIdentity())
                .tombstoneOutput();
        case StorageOperation.DeleteStaging delete -> {
          StagingDirectory.delete(storage, StoragePath.parse(delete.stagingUri()));
          yield new StorageResult.Done();
        }
      };
    } catch (StorageException e) {
      String message = String.valueOf(e.getMessage());
      return e instanceof StorageUnavailableException
          ? new StorageResult.Unavailable(message)
          : new StorageResult.Failed(message);
    }
  }
}
