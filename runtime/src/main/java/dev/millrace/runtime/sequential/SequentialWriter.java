package dev.millrace.runtime.sequential;

import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.record.RowShape;
import dev.millrace.format.record.StageSettings;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.writer.OutputCompression;
import dev.millrace.format.writer.OutputSummary;
import dev.millrace.format.writer.OutputWriter;
import dev.millrace.runtime.output.TaskOutput;
import dev.millrace.runtime.program.FinishedTasks;
import dev.millrace.runtime.sequential.SequentialTask.Kind;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.file.LocalTrees;
import dev.millrace.table.commit.ContentVerifier;
import dev.millrace.table.commit.FileChecksum;
import dev.millrace.table.commit.OutputListing;
import dev.millrace.table.layout.EmptyParts;
import dev.millrace.table.manifest.InputSplit;
import dev.millrace.table.pipeline.KeyCheckPartition;
import dev.millrace.table.pipeline.SpellingMasks;
import dev.millrace.table.pipeline.StageLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a whole job as a sequence of {@link SequentialTask}s, and verifies and syncs its files. */
public final class SequentialWriter {
  /** The splits of a job or of one source of a stage, and their number of reducers. */
  public record Tasks(List<InputSplit> splits, int reducerCount) {}

  /** Where the part files and the skipped records go. Missing directories are created. */
  public record Directories(StoragePath parts, StoragePath badRecords) {}

  /**
   * What a job or a pipeline has counted, and the {@link OutputListing#computeDigest()} of its
   * parts.
   */
  public record Outcome(
      SequentialRunner.Totals totals,
      Map<String, Long> counters,
      List<String> unreadParameters,
      String outputDigest) {}

  /** What two runs of one split must agree on. */
  private record SplitDigest(long skipped, long emitted, List<OutputSummary> files) {
    SplitDigest(SequentialTask.Result result) {
      this(
          result.skippedDigest(),
          result.emittedDigest(),
          result.partFiles().stream().map(TaskOutput.PartFile::summary).toList());
    }
  }

  private final FileSystem storage;
  private final JobSettings settings;
  private final Tasks tasks;
  private final Directories directories;
  private final Path scratchDirectory;
  private final FinishedTasks finishedTasks = new FinishedTasks();
  private final InputTally tally = new InputTally();
  private final List<TaskOutput.PartFile> partFiles = new ArrayList<>();
  private SequentialRunner.Totals totals = SequentialRunner.Totals.ZERO;
  private @Nullable List<String> unreadParameters;
  private @Nullable RowShape rowShape;

  public SequentialWriter(
      FileSystem storage,
      JobSettings settings,
      Tasks tasks,
      Directories directories,
      Path scratchDirectory) {
    this.storage = storage;
    this.settings = settings;
    this.tasks = tasks;
    this.directories = directories;
    this.scratchDirectory = scratchDirectory;
  }

  public Outcome runJob(TaskHost host, long maxBadRecords) throws IOException {
    return runJob(host, maxBadRecords, new SpellingMasks());
  }

  /** Runs a stage, and adds its spellings to {@code spellings}, which has those of earlier ones. */
  Outcome runJob(TaskHost host, long maxBadRecords, SpellingMasks spellings) throws IOException {
    try (ReferenceShuffle shuffle = startJob()) {
      for (int splitIndex = 0; splitIndex < tasks.splits().size(); splitIndex++) {
        var digest = new SplitDigest(runTask(host, shuffle, Kind.MAP, splitIndex, maxBadRecords));
        if (digest.skipped() != 0) {
          verifySplit(host, maxBadRecords, splitIndex, digest);
        }
      }
      tally.checkColumnsFound();
      spellings.addColumns(tally.getSpellings());
      InputTally.checkSpellings(spellings, new StageSettings(settings).isStage());
      if (tasks.reducerCount() > 0 && KeyCheckPartition.isEnabled(settings.values())) {
        runTask(host, shuffle, Kind.KEY_CHECK, 0, maxBadRecords);
      }
      for (int partitionIndex = 0; partitionIndex < tasks.reducerCount(); partitionIndex++) {
        runTask(host, shuffle, Kind.REDUCE, partitionIndex, maxBadRecords);
      }
    }
    replaceEmptyFiles();
    Set<StoragePath> syncedDirectories = new LinkedHashSet<>();
    partFiles.forEach(file -> syncedDirectories.add(file.location().getParent()));
    syncedDirectories.addAll(List.of(directories.parts(), directories.badRecords()));
    for (StoragePath directory : syncedDirectories) {
      storage.syncDirectory(directory);
    }
    return new Outcome(
        totals,
        finishedTasks.sumCounters(),
        Objects.requireNonNullElse(unreadParameters, List.of()),
        verifyParts());
  }

  /** Returns the names that both lists have, where null is the list before the first task. */
  static List<String> intersectNames(@Nullable List<String> earlierNames, List<String> names) {
    return earlierNames == null ? names : earlierNames.stream().filter(names::contains).toList();
  }

  /** Describes the finished files whose path starts with {@code prefix}, by the rest of it. */
  Map<String, FileChecksum> getChecksums(String prefix) {
    return partFiles.stream()
        .filter(file -> file.relativePath().startsWith(prefix))
        .collect(
            Collectors.toMap(
                file -> file.relativePath().substring(prefix.length()),
                file -> new FileChecksum(file.summary().lengthBytes(), file.summary().crc32c())));
  }

  /** Returns the number of records in all finished files. */
  long countRecords() {
    return partFiles.stream().mapToLong(file -> file.summary().recordCount()).sum();
  }

  /** Returns the digest of the parts, which must be as their tasks left them. */
  private String verifyParts() throws StorageException {
    OutputListing listing = OutputListing.listOutput(storage, directories.parts());
    Set<String> corruptPaths =
        new ContentVerifier(storage, directories.parts()).listCorruptFiles(getChecksums(""));
    for (TaskOutput.PartFile file : partFiles) {
      if (corruptPaths.contains(file.relativePath())
          || !listing.hasIntactFile(file.relativePath(), file.summary().lengthBytes())) {
        throw new StorageException(file.location() + " was changed or lost after it was written");
      }
    }
    return listing.computeDigest();
  }

  private ReferenceShuffle startJob() throws StorageException {
    storage.createDirectories(directories.parts());
    storage.createDirectories(directories.badRecords());
    return new ReferenceShuffle(scratchDirectory);
  }

  /**
   * A fault of the machine can cause a declared exception for valid records, so the split is mapped
   * again. The output's format decides which rows are valid, so that run writes files too.
   */
  private void verifySplit(TaskHost host, long maxBadRecords, int splitIndex, SplitDigest expected)
      throws IOException {
    StoragePath discarded = directories.badRecords().resolve("confirmation");
    Path scratch = Files.createDirectory(scratchDirectory.resolve("confirmation"));
    var writer =
        new SequentialWriter(
            storage, settings, tasks, new Directories(discarded, discarded), scratch);
    try (ReferenceShuffle shuffle = writer.startJob()) {
      if (!new SplitDigest(writer.runTask(host, shuffle, Kind.MAP, splitIndex, maxBadRecords))
          .equals(expected)) {
        throw new TaskFailure(
            TaskFailure.Kind.RESOURCE_ERROR,
            "map did not skip and emit the same records in a second run of split "
                + splitIndex
                + ", so it is nondeterministic or the machine had a fault",
            null);
      }
    }
    storage.deleteRecursively(discarded);
    LocalTrees.deleteTree(scratch);
  }

  private SequentialTask.Result runTask(
      TaskHost host, ReferenceShuffle shuffle, Kind kind, int index, long maxBadRecords)
      throws IOException {
    var task =
        new SequentialTask(
            kind,
            index,
            kind == Kind.MAP ? tasks.splits().get(index) : null,
            tasks.reducerCount(),
            maxBadRecords - totals.badRecords(),
            settings,
            directories,
            scratchDirectory);
    SequentialTask.Result result = host.runTask(task, shuffle);
    finishedTasks.addTask(result.counters(), result.rowShape());
    totals = totals.addTotals(result.totals());
    tally.addTally(result.tally());
    unreadParameters = intersectNames(unreadParameters, result.unreadParameters());
    partFiles.addAll(result.partFiles());
    if (result.fileShape() != null) {
      rowShape = RowShape.merge(rowShape, result.fileShape());
    }
    return result;
  }

  /** Gives the files without rows the columns of the others. */
  private void replaceEmptyFiles() throws StorageException {
    if (rowShape == null || rowShape.emptyFile().length == 0) {
      if (partFiles.stream()
          .anyMatch(
              file -> EmptyParts.lacksSchema(file.relativePath(), file.summary().lengthBytes()))) {
        throw new TaskFailure(TaskFailure.Kind.INVALID_JOB, EmptyParts.UNKNOWN_COLUMNS_MESSAGE);
      }
      return;
    }
    byte[] content = rowShape.emptyFile();
    for (int index = 0; index < partFiles.size(); index++) {
      TaskOutput.PartFile file = partFiles.get(index);
      if (file.summary().recordCount() == 0
          && !file.relativePath().startsWith(StageLayout.RECORD_DIRECTORY + "/")) {
        storage.deleteRecursively(file.location());
        try (var writer = new OutputWriter(storage, file.location(), OutputCompression.NONE)) {
          writer.writeRows(content, 0, content.length, 0);
          partFiles.set(
              index,
              new TaskOutput.PartFile(file.relativePath(), file.location(), writer.finish()));
        }
      }
    }
  }
}
