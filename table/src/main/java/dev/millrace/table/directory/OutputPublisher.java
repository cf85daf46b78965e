package dev.millrace.table.directory;

import dev.millrace.protocol.log.JobPlan;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StorageOverflowException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.StorageResult;
import dev.millrace.table.commit.OutputCommit;
import dev.millrace.table.directory.StagingDirectory.Round;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;

/** Runs the {@link OutputCommit} of a decided round. */
record OutputPublisher(FileSystem storage, JobPlan plan, int roundNumber, String identity) {
  StorageResult publishOutput(
      String digest, long fileCount, int umask, Map<String, String> concurrentJobIdsByDigest)
      throws StorageException {
    OutputCommit commit = createCommit(new StagingDirectory(storage, plan).getRound(roundNumber));
    try {
      return convertOutcome(
          commit.publishOutput(
              listing ->
                  listing.files().size() == fileCount
                      && (digest.isEmpty() || digest.equals(listing.computeDigest())),
              umask,
              concurrentJobIdsByDigest));
    } catch (PathExistsException _) {
      return new StorageResult.OutputExists();
    } catch (StorageOverflowException e) {
      return new StorageResult.Overflowed(String.valueOf(e.getMessage()), e.getDirectoryBytes());
    }
  }

  /** Also completes a publication that the log lacks, whose skipped records may still be staged. */
  StorageResult verifyStaging() throws StorageException {
    var staging = new StagingDirectory(storage, plan);
    StorageResult state = staging.verifyState(identity);
    if (state instanceof StorageResult.Committed) {
      Optional<Round> round = staging.findRound(roundNumber);
      if (round.isPresent()) {
        createCommit(round.get()).publishBadRecords();
      }
    }
    return state;
  }

  /** Copies the files, because a successor assembles the round again until the job has ended. */
  void restoreBadRecords(StoragePath target, int umask, long nonce) throws StorageException {
    if (!storage.exists(target)) {
      var staging = new StagingDirectory(storage, plan);
      Round round = staging.getRound(roundNumber);
      StoragePath source =
          round.directory().resolve("restored-bad-records-" + Long.toHexString(nonce));
      copyDirectory(round.getBadRecords(), source);
      if (staging.hasRoundAfter(roundNumber)) {
        throw new StorageException("A commit round after " + roundNumber + " has started");
      }
      createCommit(round).restrictToOutput(source, umask);
      try {
        storage.publishIfAbsent(source, target);
      } catch (PathExistsException _) {
        // A deposed leader has restored the same records.
      }
    }
    storage.syncDirectory(target.getParent());
  }

  private void copyDirectory(StoragePath source, StoragePath target) throws StorageException {
    storage.createDirectory(target);
    for (FileStatus entry : storage.listDirectory(source)) {
      StoragePath copy = target.resolve(entry.path().getName());
      if (entry.isDirectory()) {
        copyDirectory(entry.path(), copy);
      } else {
        try (InputStream input = storage.openFile(entry.path(), 0);
            StorageOutput output = storage.createFile(copy)) {
          input.transferTo(output);
          output.finish();
        } catch (PathExistsException e) {
          // Only this call writes to target, so a request was repeated. The retry has a new nonce.
          throw new StorageUnavailableException(
              "The request to create " + copy + " was repeated", e);
        } catch (IOException e) {
          throw StorageException.wrap(copy, e);
        }
      }
    }
    storage.syncDirectory(target);
  }

  StorageResult tombstoneOutput() throws StorageException {
    var staging = new StagingDirectory(storage, plan);
    Optional<Round> round = staging.findRound(roundNumber);
    if (round.isPresent()) {
      return convertOutcome(createCommit(round.get()).abortCommit());
    }
    // The staging directory is gone, so no leader can publish it any more.
    return staging.isPublished(identity)
        ? new StorageResult.Committed()
        : new StorageResult.StagingMissing();
  }

  private OutputCommit createCommit(Round round) {
    StoragePath output = StoragePath.parse(plan.getOutputUri());
    var targets =
        new OutputCommit.Targets(
            output,
            StoragePath.parse(plan.getBadRecordsUri()),
            // Version 1 of the log has no overwrites.
            plan.getDisplacedOutputUri().isEmpty()
                ? output
                : StoragePath.parse(plan.getDisplacedOutputUri()),
            getOverwrite(plan));
    return new OutputCommit(storage, targets, round.directory(), identity);
  }

  static OutputCommit.Overwrite getOverwrite(JobPlan plan) {
    return switch (plan.getOverwrite()) {
      case OVERWRITE_NONE, UNRECOGNIZED -> OutputCommit.Overwrite.NONE;
      case OVERWRITE_PRESERVING_PARTITIONS -> OutputCommit.Overwrite.PRESERVING_PARTITIONS;
      case OVERWRITE_ALL -> OutputCommit.Overwrite.ALL;
    };
  }

  private StorageResult convertOutcome(OutputCommit.Outcome outcome) {
    String displacedUri = plan.getDisplacedOutputUri();
    return switch (outcome) {
      case PUBLISHED -> new StorageResult.Committed();
      case PUBLISHED_AND_REMOVED ->
          new StorageResult.CommittedAndRemoved(
              getOverwrite(plan) == OutputCommit.Overwrite.NONE
                  ? ""
                  : "Any output that it replaced is in " + displacedUri + ".");
      case ABORTED -> new StorageResult.Aborted("");
      case ABORTED_AND_DISPLACED ->
          new StorageResult.Aborted("The previous output is now in " + displacedUri);
    };
  }
}
