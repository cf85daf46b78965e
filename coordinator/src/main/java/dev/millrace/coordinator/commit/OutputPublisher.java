package dev.millrace.coordinator.commit;

import dev.millrace.coordinator.commit.StagingDirectory.Round;
import dev.millrace.coordinator.core.event.StorageResult;
import dev.millrace.protocol.log.JobPlan;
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
  private final StagingDirectory staging;
  private final StoragePath output;

  OutputPublisher(Storage storage, JobPlan plan, int roundNumber) {
    this.storage = storage;
    this.plan = plan;
    this.roundNumber = roundNumber;
    staging = new StagingDirectory(storage, plan);
    output = StoragePath.parse(plan.getOutputUri());
  }

  StorageResult publishOutput() throws StorageException {
    Round round = staging.getRound(roundNumber);
    try {
      verifyPartCount(round);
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

  StorageResult tombstoneOutput() throws StorageException {
    Round round = staging.findRound(roundNumber).orElse(null);
    if (round == null) { // The staging directory is gone, so no leader can publish it.
      return new StorageResult.Tombstoned();
    }
    try {
      storage.publishIfAbsent(round.getOutput(), round.getTombstone());
      return new StorageResult.Tombstoned();
    } catch (StorageException e) {
      if (storage.exists(round.getOutput())) {
        throw e;
      }
      return recoverOutcome(round);
    }
  }

  private void verifyPartCount(Round round) throws StorageException {
    int expectedCount = plan.getReducerCount() > 0 ? plan.getReducerCount() : plan.getSplitsCount();
    int actualCount = storage.listDirectory(round.getOutput()).size();
    if (actualCount != expectedCount) {
      throw new StorageException(
          "Expected "
              + expectedCount
              + " files in "
              + round.getOutput()
              + ", but found "
              + actualCount);
    }
  }

  /**
   * Determines which rename consumed the source. The output path is no evidence: a user may have
   * moved the output away, or created something else there.
   */
  private StorageResult recoverOutcome(Round round) throws StorageException {
    storage.syncDirectory(round.directory());
    if (storage.exists(round.getTombstone())) {
      return new StorageResult.Tombstoned();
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
