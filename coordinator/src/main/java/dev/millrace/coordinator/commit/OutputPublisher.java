package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.commit.StagingDirectory.Round;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.OverwriteMode;
import dev.millrace.storage.OutputListing;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renames a decided round's directory to the output or to its tombstone. Both renames have the same
 * source, so at most one ever happens, whichever leaders try them.
 */
final class OutputPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(OutputPublisher.class);

  private final Storage storage;
  private final JobPlan plan;
  private final int roundNumber;
  private final String identity;
  private final StagingDirectory staging;
  private final StoragePath output;

  OutputPublisher(Storage storage, JobPlan plan, int roundNumber, String identity) {
    this.identity = identity;
    this.storage = storage;
    this.plan = plan;
    this.roundNumber = roundNumber;
    staging = new StagingDirectory(storage, plan);
    output = StoragePath.parse(plan.getOutputUri());
  }

  StorageResult publishOutput(long fileCount) throws StorageException {
    Round round = staging.getRound(roundNumber);
    try {
      OutputListing listing = OutputListing.listOutput(storage, round.getOutput());
      if (listing.files().size() != fileCount) {
        throw new StorageException(
            "Expected "
                + fileCount
                + " files in "
                + round.getOutput()
                + ", but found "
                + listing.files().size());
      }
      if (plan.getOverwrite() != OverwriteMode.OVERWRITE_NONE) {
        staging
            .getReplacement(round)
            .moveOldOutputAway(
                listing.listPartitions(), plan.getOverwrite() == OverwriteMode.OVERWRITE_ALL);
      }
      storage.publishIfAbsent(round.getOutput(), output);
    } catch (StorageException e) {
      if (!storage.exists(round.getOutput())) {
        return recoverOutcome(round);
      }
      if (e instanceof PathExistsException) {
        return new StorageResult.OutputExists();
      }
      throw e;
    }
    publishBadRecords(round);
    return new StorageResult.Published();
  }

  /** Rules the publication out unless it has happened, and restores an output that it replaced. */
  StorageResult tombstoneOutput() throws StorageException {
    Round round = staging.findRound(roundNumber).orElse(null);
    if (round == null) { // The staging directory is gone, so no leader can publish it any more.
      return staging.isPublished(identity)
          ? new StorageResult.Published()
          : new StorageResult.Tombstoned();
    }
    try {
      storage.publishIfAbsent(round.getOutput(), round.getTombstone());
    } catch (StorageException e) {
      if (storage.exists(round.getOutput())) {
        throw e;
      }
      if (recoverOutcome(round) instanceof StorageResult.Published published) {
        return published;
      }
    }
    boolean displaced =
        plan.getOverwrite() != OverwriteMode.OVERWRITE_NONE
            && staging
                .getReplacement(round)
                .restoreOldOutput(StoragePath.parse(plan.getDisplacedOutputUri()));
    return displaced ? new StorageResult.OldOutputDisplaced() : new StorageResult.Tombstoned();
  }

  /**
   * Determines which rename consumed the source, in a round whose directory still exists. A missing
   * output proves nothing, because its user may have moved it away as soon as it appeared.
   */
  private StorageResult recoverOutcome(Round round) throws StorageException {
    storage.syncDirectory(round.directory());
    if (storage.exists(round.getTombstone())) {
      return new StorageResult.Tombstoned();
    }
    if (!staging.isPublished(identity) && !storage.exists(round.directory())) {
      throw new StorageException("The job's staging directory was deleted during the commit");
    }
    storage.syncDirectory(output.getParent());
    publishBadRecords(round);
    return new StorageResult.Published();
  }

  private void publishBadRecords(Round round) throws StorageUnavailableException {
    StoragePath target = StoragePath.parse(plan.getBadRecordsUri());
    try {
      if (storage.exists(round.getBadRecords()) && !storage.exists(target)) {
        storage.publishIfAbsent(round.getBadRecords(), target);
      }
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (PathNotFoundException | PathExistsException _) {
      // Another leader has published them.
    } catch (StorageException e) {
      // The output is visible, so nothing may fail the job any more.
      LOG.warn("Cannot save skipped records in {}: {}", target, e.getMessage());
    }
  }
}
