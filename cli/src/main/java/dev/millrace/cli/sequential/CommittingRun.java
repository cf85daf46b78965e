package dev.millrace.cli.sequential;

import dev.millrace.cli.support.OutputPaths;
import dev.millrace.cli.support.Watchdog;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.engine.sequential.SequentialWriter;
import dev.millrace.storage.OutputListing;
import dev.millrace.storage.OutputReplacement;
import dev.millrace.storage.StagingLayout;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;

/** Runs a whole job sequentially into a staging directory, and publishes that with one rename. */
final class CommittingRun {
  private final SequentialJob job;
  private final Storage storage;
  private final StagingLayout layout;
  private boolean stagingDeleted;
  private boolean stagingHoldsOldOutput;

  CommittingRun(SequentialJob job) throws StorageException {
    this.job = job;
    storage = job.storage;
    String outputUri = Objects.requireNonNull(job.definition.outputUri());
    StoragePath output =
        job.definition.overwrite() == JobSubmission.Overwrite.NONE
            ? OutputPaths.requireAvailable(storage, StoragePath.parse(outputUri))
            : OutputPaths.requireReplaceable(
                storage, StoragePath.parse(outputUri), job.manifest.files());
    layout = new StagingLayout(output, UUID.randomUUID());
  }

  LocalResult runAndCommit() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::deleteStaging));
    try (var _ = Watchdog.forPath(layout.getRoot())) {
      var directories =
          new SequentialWriter.Directories(getPartDirectory(), getBadRecordDirectory());
      return publishOutput(job.writeFiles(directories, layout.getRoot()));
    } catch (StorageException e) {
      return LocalResult.createFailed(job.definition, String.valueOf(e.getMessage()));
    } finally {
      deleteStaging();
    }
  }

  /** Excludes the shutdown hook, which could otherwise delete parts just before the rename. */
  private synchronized LocalResult publishOutput(SequentialWriter.Outcome outcome)
      throws StorageException {
    if (stagingDeleted) {
      throw new StorageException("The run was interrupted");
    }
    for (String name : outcome.unreadParameters()) {
      System.err.println("Warning: No task read --param " + name + "; is its name misspelled?");
    }
    String badRecordsUri = null;
    if (outcome.totals().badRecords() > 0) {
      storage.syncDirectory(getBadRecordDirectory());
      storage.publishIfAbsent(getBadRecordDirectory(), layout.getBadRecordDirectory());
      badRecordsUri = layout.getBadRecordDirectory().toString();
    }
    storage.syncDirectory(getPartDirectory());
    if (job.definition.overwrite() == JobSubmission.Overwrite.NONE) {
      storage.publishIfAbsent(getPartDirectory(), layout.outputDirectory());
    } else {
      replaceOutput();
    }
    var summary =
        new LocalResult.Summary(
            job.definition.program().name(),
            LocalResult.State.COMMITTED,
            layout.outputDirectory().toString(),
            null);
    return new LocalResult(summary, outcome.totals(), outcome.counters(), badRecordsUri, null);
  }

  private void replaceOutput() throws StorageException {
    var replacement = new OutputReplacement(storage, layout.outputDirectory(), layout.getRoot());
    replacement.createDirectories();
    stagingHoldsOldOutput = true;
    try {
      replacement.moveOldOutputAway(
          OutputListing.listOutput(storage, getPartDirectory()).listPartitions(),
          job.definition.overwrite() == JobSubmission.Overwrite.ALL);
      storage.publishIfAbsent(getPartDirectory(), layout.outputDirectory());
    } catch (StorageException e) {
      boolean displaced = replacement.restoreOldOutput(layout.getDisplacedOutputDirectory());
      stagingHoldsOldOutput = false;
      throw displaced
          ? new StorageException(
              e.getMessage()
                  + ". The previous output is now in "
                  + layout.getDisplacedOutputDirectory(),
              e)
          : e;
    }
    stagingHoldsOldOutput = false;
  }

  private synchronized void deleteStaging() {
    if (!stagingDeleted && !stagingHoldsOldOutput) {
      stagingDeleted = true;
      try {
        storage.deleteRecursively(layout.getRoot());
      } catch (StorageException e) {
        System.err.println("Warning: " + e.getMessage());
      }
    }
  }

  private StoragePath getPartDirectory() {
    return layout.getRoot().resolve("output");
  }

  private StoragePath getBadRecordDirectory() {
    return layout.getRoot().resolve("bad-records");
  }
}
