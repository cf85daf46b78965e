package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.core.event.StorageOperation;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.protocol.log.JobPlan;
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
        case StorageOperation.CreateStaging create -> createStaging(storage, create.plan());
        case StorageOperation.AssembleOutput assemble ->
            assemble.plan().hasPipeline()
                ? PipelineStaging.assembleOutput(storage, assemble, random.nextLong())
                : new OutputAssembler(storage, assemble).assembleOutput(random.nextLong());
        case StorageOperation.PlanNextStage next -> planner.planNextStage(next);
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
      return convertFailure(e);
    }
  }

  public static StorageResult convertFailure(StorageException e) {
    String message = String.valueOf(e.getMessage());
    return e instanceof StorageUnavailableException
        ? new StorageResult.Unavailable(message)
        : new StorageResult.Failed(message);
  }

  private StorageResult createStaging(Storage storage, JobPlan plan) throws StorageException {
    long nonce = random.nextLong();
    return new StorageResult.Assembled(
        plan.hasPipeline()
            ? PipelineStaging.createDirectories(storage, plan, nonce)
            : new StagingDirectory(storage, plan).create(nonce));
  }
}
