package dev.millrace.cli.submit;

import dev.millrace.cli.support.ByteSizeConverter;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.OptionChecks;
import dev.millrace.format.record.DeclaredExceptions;
import dev.millrace.format.record.JobSettings;
import dev.millrace.protocol.config.UserPaths;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.catalog.TableUri;
import dev.millrace.table.layout.IncompleteNames;
import dev.millrace.table.pipeline.PipelineGraph;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a job's input and output, and how they are divided. */
public final class DataOptions {
  @Option(
      names = "--input",
      paramLabel = "URI",
      arity = "1..*",
      description =
          "Files, directories or globs: local paths, file:, hdfs: or s3: URIs; or iceberg:CATALOG.NAMESPACE.TABLE.")
  private List<String> inputs = new ArrayList<>();

  @Option(
      names = "--named-input",
      paramLabel = "NAME=URI",
      description = "Another input of a pipeline. Repeat a name to give it several URIs.")
  private List<String> namedInputs = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "URI",
      description =
          "A directory that does not exist, unless --overwrite is given; or iceberg:CATALOG.NAMESPACE.TABLE.")
  private @Nullable String output;

  @Option(
      names = "--reducers",
      paramLabel = "R",
      description =
          "The number of output files; 0 for a map-only job. Default: from the input size.")
  private @Nullable Integer reducerCount;

  @Option(
      names = "--split-size",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "Input bytes of one map task, such as 128m. Default: from the input size.")
  private @Nullable Long splitBytes;

  @Option(
      names = "--max-bad-records",
      paramLabel = "N",
      description = "Skip and save up to N bad records. Default: 0.")
  private long maxBadRecords;

  @Option(
      names = "--bad-record-exception",
      paramLabel = "TYPE",
      split = ",",
      description = "An exception of map that means a bad record, such as ValueError.")
  private List<String> badRecordExceptions = new ArrayList<>();

  @Mixin private final CatalogOptions catalogs = new CatalogOptions();

  /** Validates the options, and resolves relative paths against the working directory. */
  public JobDefinition defineJob(PreparedProgram program) {
    if (inputs.isEmpty() && namedInputs.isEmpty()) {
      throw new CommandException(
          ExitCode.USAGE, "--input is required, or --named-input for a pipeline");
    }
    OptionChecks.requireAtLeast("--reducers", reducerCount, 0);
    OptionChecks.requireAtLeast("--split-size", splitBytes, 1);
    OptionChecks.requireAtLeast("--max-bad-records", maxBadRecords, 0);
    if (PipelineGraph.fromSettings(program.settings()).isPresent()) {
      OptionChecks.requireAtLeast("--reducers of a pipeline", reducerCount, 1);
    }
    List<String> uris = inputs.stream().map(input -> resolveInputUri("--input", input)).toList();
    PipelineInputs bound =
        PipelineInputs.bindInputs(
            catalogs.addToProgram(declareExceptions(program)), uris, namedInputs);
    return new JobDefinition(
        bound.program(),
        bound.uris(),
        output == null ? null : resolveUri("--output", output),
        reducerCount,
        splitBytes,
        maxBadRecords);
  }

  private PreparedProgram declareExceptions(PreparedProgram program) {
    if (!badRecordExceptions.isEmpty() && maxBadRecords == 0) {
      throw new CommandException(
          ExitCode.USAGE, "--bad-record-exception needs --max-bad-records N, with N above 0");
    }
    try {
      JobSettings settings =
          DeclaredExceptions.addToSettings(
              new JobSettings(program.settings()), badRecordExceptions);
      return program.withSettings(settings.values());
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          ExitCode.USAGE, "invalid --bad-record-exception: " + e.getMessage(), e);
    }
  }

  public boolean hasTableOutput() {
    return output != null && TableUri.isTable(output);
  }

  public boolean hasOutput() {
    return output != null;
  }

  /** Like {@link #resolveUri}. A relative input is not refused for the working directory's name. */
  public static String resolveInputUri(String option, String text) {
    if (TableUri.isTable(text)) {
      return resolveUri(option, text);
    }
    StoragePath path = StoragePath.parse(resolveUri(option, text));
    // A glob, unlike a literal path, may be absent under --allow-empty-input.
    if (!path.isLocal() || !Files.exists(Path.of(text))) {
      return path.toString();
    }
    Path literal = Path.of(text).normalize();
    return literal.isAbsolute() || literal.startsWith("..")
        ? path.toString()
        : IncompleteNames.spellOutBase(StoragePath.of(Path.of("")), path).toString();
  }

  /** Returns the absolute URI of {@code text}, which the user passed to {@code option}. */
  public static String resolveUri(String option, String text) {
    try {
      if (TableUri.isTable(text)) {
        TableUri.parse(text);
        return text;
      }
      return StoragePath.parse(UserPaths.expandHome(text)).toString();
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, "invalid " + option + ": " + e.getMessage(), e);
    }
  }
}
