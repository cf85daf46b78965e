package dev.millrace.cli.sequential;

import dev.millrace.cli.support.OutputPaths;
import dev.millrace.cli.support.Watchdog;
import dev.millrace.coordinator.http.api.JobSubmission;
import dev.millrace.engine.format.SplitInput;
import dev.millrace.engine.format.output.OutputOptions;
import dev.millrace.engine.format.output.TaskOutput;
import dev.millrace.engine.output.BadRecordWriter;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.sequential.SequentialRunner;
import dev.millrace.storage.OutputListing;
import dev.millrace.storage.OutputReplacement;
import dev.millrace.storage.StagingLayout;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Runs a whole job sequentially into a staging directory, and publishes that with one rename. */
final class CommittingRun {

  private final SequentialJob job;
  private final Storage storage;
  private final StagingLayout layout;
  private final OutputOptions options;
  private final Set<StoragePath> partitionDirectories = new HashSet<>();
  private final int reducerCount;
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
    options = OutputOptions.fromSettings(new JobSettings(job.definition.program().settings()));
    reducerCount = job.getReducerCount();
  }

  LocalResult runAndCommit() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::deleteStaging));
    try (var _ = Watchdog.forPath(layout.getRoot());
        SequentialRunner runner = job.createRunner(reducerCount)) {
      storage.createDirectories(getPartDirectory());
      storage.createDirectory(getBadRecordDirectory());
      for (int splitIndex = 0; splitIndex < job.splits.size(); splitIndex++) {
        mapSplit(runner, splitIndex);
      }
      for (int partitionIndex = 0; partitionIndex < reducerCount; partitionIndex++) {
        try (TaskOutput part = createPart(partitionIndex)) {
          runner.reducePartition(partitionIndex, part.getSink());
          part.finish();
        }
      }
      return publishOutput(runner);
    } catch (StorageException e) {
      return LocalResult.createFailed(job.definition, String.valueOf(e.getMessage()));
    } finally {
      deleteStaging();
    }
  }

  private void mapSplit(SequentialRunner runner, int splitIndex) throws IOException {
    StoragePath badRecordFile =
        getBadRecordDirectory().resolve(StagingLayout.formatBadRecordName(splitIndex));
    try (SplitInput input = job.openSplit(splitIndex);
        var badRecords = new BadRecordWriter(storage, badRecordFile)) {
      if (reducerCount > 0) {
        runner.mapSplit(splitIndex, input, badRecords);
      } else {
        try (TaskOutput part = createPart(splitIndex)) {
          runner.mapSplitToRows(splitIndex, input, badRecords, part.getSink());
          part.finish();
        }
      }
      badRecords.finish();
    }
  }

  private TaskOutput createPart(int index) {
    var context =
        new TaskContext(index, reducerCount, job.getScratchDirectory().resolve("partitions"));
    return new TaskOutput(
        storage,
        options,
        (relativePath, _) -> locatePart(relativePath),
        context,
        new TaskOutput.Limits(TaskOutput.Limits.MAX_BUFFER_BYTES, _ -> {}));
  }

  private StoragePath locatePart(String relativePath) throws StorageException {
    StoragePath file = getPartDirectory().resolve(relativePath);
    if (relativePath.contains("/") && partitionDirectories.add(file.getParent())) {
      storage.createDirectories(file.getParent());
    }
    return file;
  }

  /** Excludes the shutdown hook, which could otherwise delete parts just before the rename. */
  private synchronized LocalResult publishOutput(SequentialRunner runner) throws StorageException {
    if (stagingDeleted) {
      throw new StorageException("The run was interrupted");
    }
    Map<String, Long> counters = runner.sumCounters();
    for (String name : runner.listUnreadParameters()) {
      System.err.println("Warning: No task read --param " + name + "; is its name misspelled?");
    }
    String badRecordsUri = null;
    if (runner.getTotals().badRecords() > 0) {
      storage.syncDirectory(getBadRecordDirectory());
      storage.publishIfAbsent(getBadRecordDirectory(), layout.getBadRecordDirectory());
      badRecordsUri = layout.getBadRecordDirectory().toString();
    }
    for (StoragePath directory : partitionDirectories) {
      storage.syncDirectory(directory);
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
    return new LocalResult(summary, runner.getTotals(), counters, badRecordsUri, null);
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
