package dev.millrace.cli.sequential;

import dev.millrace.cli.submit.JobDefinition;
import dev.millrace.cli.submit.LocalArtifact;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.Formats;
import dev.millrace.cli.support.TemporaryDirectory;
import dev.millrace.engine.format.SplitInput;
import dev.millrace.engine.loader.ProgramLoader;
import dev.millrace.engine.program.JobProgram;
import dev.millrace.engine.program.JobSettings;
import dev.millrace.engine.sequential.SequentialRunner;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.InputSplit;
import dev.millrace.storage.SplitPlanner;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.routing.RoutingStorage;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A job's pinned input, splits and program in this process. While it is open, user code sees an
 * executor's time zone and locale, and what it prints goes to stderr.
 */
final class SequentialJob implements AutoCloseable {
  final JobDefinition definition;
  final Storage storage = new RoutingStorage();
  final InputManifest manifest;
  final List<InputSplit> splits;
  final PrintStream standardOutput = System.out;

  private final TimeZone userTimeZone = TimeZone.getDefault();
  private final Locale userLocale = Locale.getDefault();
  final JobSettings settings;
  private final TemporaryDirectory directory;
  private @Nullable JobProgram program;

  SequentialJob(JobDefinition definition) throws IOException {
    this.definition = definition;
    settings = new JobSettings(definition.program().settings());
    try {
      manifest =
          InputManifest.pinInputs(
              storage,
              definition.inputUris().stream().map(StoragePath::parse).toList(),
              definition.allowEmptyInput());
      long defaultSplitBytes = SplitPlanner.computeDefaultSplitBytes(manifest.files());
      splits =
          SplitPlanner.planSplits(
              manifest.files(),
              Objects.requireNonNullElse(definition.splitBytes(), defaultSplitBytes));
    } catch (StorageException | IllegalArgumentException e) {
      ExitCode exitCode =
          e instanceof StorageUnavailableException ? ExitCode.FAILED : ExitCode.USAGE;
      throw new CommandException(exitCode, e.getMessage(), e);
    }
    reportSkippedPaths(manifest.skippedPaths());
    directory = TemporaryDirectory.create();
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    Locale.setDefault(Locale.ROOT);
    System.setOut(System.err);
  }

  int getReducerCount() {
    return Objects.requireNonNullElse(
        definition.reducerCount(), SplitPlanner.computeDefaultReducerCount(manifest.files()));
  }

  SplitInput openSplit(int splitIndex) {
    return new SplitInput(storage, splits.get(splitIndex), settings);
  }

  Path getScratchDirectory() {
    return directory.getPath();
  }

  SequentialRunner createRunner(int reducerCount) throws IOException {
    var runner =
        new SequentialRunner(
            loadProgram(), reducerCount, definition.maxBadRecords(), getScratchDirectory());
    runner.setPartitioning(settings);
    return runner;
  }

  /** Loads the program from copies of its files, which the user may edit during the run. */
  JobProgram loadProgram() throws IOException {
    Path artifactDirectory = Files.createDirectory(directory.getPath().resolve("artifacts"));
    for (LocalArtifact artifact : definition.program().artifacts()) {
      Files.setPosixFilePermissions(
          Files.copy(artifact.path(), artifactDirectory.resolve(artifact.name())),
          PosixFilePermissions.fromString(artifact.executable() ? "r-x------" : "r--------"));
    }
    program =
        ProgramLoader.withoutOptimization()
            .loadProgram(settings, definition.program().parameters(), artifactDirectory);
    return program;
  }

  @Override
  public void close() {
    System.setOut(standardOutput);
    Locale.setDefault(userLocale);
    TimeZone.setDefault(userTimeZone);
    if (program != null) {
      program.close();
    }
    directory.close();
    storage.close();
  }

  private static void reportSkippedPaths(List<StoragePath> paths) {
    if (!paths.isEmpty()) {
      System.err.println(
          Formats.escapeControlCharacters(
              "Warning: skipped "
                  + Formats.formatCount(paths.size(), "input path")
                  + " starting with _ or ., such as "
                  + paths.stream()
                      .limit(3)
                      .map(StoragePath::toString)
                      .collect(Collectors.joining(", "))));
    }
  }
}
