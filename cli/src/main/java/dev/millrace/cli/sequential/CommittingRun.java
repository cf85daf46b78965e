package dev.millrace.cli.sequential;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.OutputPaths;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.runtime.sequential.SequentialWriter;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.table.catalog.TableUri;
import dev.millrace.table.commit.Backfill;
import dev.millrace.table.commit.OutputCommit;
import dev.millrace.table.layout.StagingLayout;
import java.io.IOException;
import java.util.Objects;

/** Runs a whole job sequentially into a staging directory, and publishes that with one rename. */
final class CommittingRun {
  private final SequentialJob job;
  private final FileSystem storage;
  private final StagingLayout layout;
  private final SequentialStaging staging;
  private boolean stagingDeleted;
  private boolean isOutcomeUnknown;

  CommittingRun(SequentialJob job) throws StorageException {
    this.job = job;
    storage = job.storage;
    String outputUri = Objects.requireNonNull(job.definition.outputUri());
    if (TableUri.isTable(outputUri)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--sequential reads tables, but commits only a directory; omit it, or pass another --output");
    }
    StoragePath output =
        job.definition.overwrite() == JobSubmission.Overwrite.NONE
            ? OutputPaths.requireAvailable(storage, StoragePath.parse(outputUri))
            : OutputPaths.requireReplaceable(
                storage, StoragePath.parse(outputUri), job.manifest.files());
    layout = new StagingLayout(output, job.runId);
    staging =
        new SequentialStaging(
            storage, layout, OutputCommit.Overwrite.valueOf(job.definition.overwrite().name()));
  }

  LocalResult runAndCommit() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::deleteStaging));
    try (var _ = staging.startWatchdog()) {
      int umask = OutputPaths.readUmask();
      createStaging(umask);
      var directories =
          new SequentialWriter.Directories(layout.getAssemblyDirectory(), getBadRecordDirectory());
      return publishOutput(job.writeFiles(directories, layout.getRoot()), umask);
    } catch (StorageException e) {
      return LocalResult.createFailed(job.definition, String.valueOf(e.getMessage()));
    } finally {
      deleteStaging();
    }
  }

  /** Excludes the shutdown hook, which could otherwise empty the target of a probing rename. */
  private synchronized void createStaging(int umask) throws StorageUnavailableException {
    try {
      staging.createDirectories(job.settings.values(), umask);
    } catch (StorageUnavailableException e) {
      throw e;
    } catch (StorageException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
  }

  /** Excludes the shutdown hook, which could otherwise delete parts just before the rename. */
  private synchronized LocalResult publishOutput(SequentialWriter.Outcome outcome, int umask)
      throws StorageException {
    if (stagingDeleted) {
      throw new StorageException("The run was interrupted");
    }
    for (String name : outcome.unreadParameters()) {
      System.err.println("Warning: No task read --param " + name + "; is its name misspelled?");
    }
    String badRecordsUri = null;
    if (outcome.totals().badRecords() > 0) {
      badRecordsUri = layout.getBadRecordDirectory().toString();
    } else {
      storage.deleteRecursively(getBadRecordDirectory());
    }
    try { // A writer that announces nothing may have added a partition meanwhile.
      Backfill.checkNoDuplicate(storage, layout.outputDirectory(), job.settings.values());
    } catch (IllegalArgumentException e) {
      throw new StorageException(String.valueOf(e.getMessage()), e);
    }
    commitOrAbort(outcome.outputDigest(), umask);
    var summary =
        new LocalResult.Summary(
            job.definition.program().name(),
            LocalResult.State.COMMITTED,
            layout.outputDirectory().toString(),
            null);
    return new LocalResult(
        summary, job.addPrunedFiles(outcome.totals()), outcome.counters(), badRecordsUri, null);
  }

  private void commitOrAbort(String digest, int umask) throws StorageException {
    OutputCommit commit =
        staging.createCommit(
            storage
                .findIdentity(layout.getAssemblyDirectory())
                .orElseThrow(() -> new PathNotFoundException(layout.getAssemblyDirectory())));
    String failure = "The output was moved or deleted before the commit was confirmed";
    OutputCommit.Outcome outcome;
    staging.markSwap();
    isOutcomeUnknown = true;
    try {
      outcome = commit.publishOutput(listing -> listing.computeDigest().equals(digest), umask);
    } catch (StorageException e) {
      failure = String.valueOf(e.getMessage());
      outcome = abortCommit(commit, failure);
    }
    isOutcomeUnknown = false;
    if (outcome != OutputCommit.Outcome.PUBLISHED) {
      StoragePath displaced = layout.getDisplacedOutputDirectory();
      throw new StorageException(
          storage.exists(displaced)
              ? failure + ". The previous output is now in " + displaced
              : failure);
    }
  }

  private OutputCommit.Outcome abortCommit(OutputCommit commit, String failure)
      throws StorageException {
    try {
      return commit.abortCommit();
    } catch (StorageException e) {
      throw new StorageException(
          failure
              + ". The commit could not be undone, and "
              + layout.getRoot()
              + " may hold the new and the previous output: "
              + e.getMessage(),
          e);
    }
  }

  private synchronized void deleteStaging() {
    if (!stagingDeleted && !isOutcomeUnknown) {
      stagingDeleted = true;
      try {
        staging.deleteFiles();
      } catch (StorageException e) {
        System.err.println("Warning: " + e.getMessage());
      }
    }
  }

  private StoragePath getBadRecordDirectory() {
    return layout.getRoot().resolve("bad-records");
  }
}
