package dev.millrace.cli.run;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.writer.OutputCompression;
import dev.millrace.runtime.output.DeclaredColumns;
import dev.millrace.runtime.output.OutputFormat;
import dev.millrace.runtime.output.OutputOptions;
import dev.millrace.runtime.output.SchemaCheck;
import dev.millrace.table.pipeline.PipelineGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a job's rows become files. */
final class OutputFileOptions {
  @Option(
      names = "--output-format",
      paramLabel = "FORMAT",
      description = "tsv, csv, json or parquet. Default: tsv; for a table, parquet.")
  private @Nullable OutputFormat chosenFormat;

  OutputFormat defaultFormat = OutputFormat.TSV;

  @Option(names = "--output-header", description = "Start each tsv or csv file with column names.")
  private boolean hasHeader;

  @Option(
      names = "--output-compression",
      paramLabel = "FORMAT",
      description = "none, gzip, zstd or bzip2. Default: none; for parquet, zstd.")
  private @Nullable OutputCompression compression;

  @Option(
      names = "--partition-by",
      paramLabel = "COLUMN",
      split = ",",
      description =
          "Write each row into the directory COLUMN=VALUE. Repeat it to nest directories.")
  private List<String> partitionColumns = new ArrayList<>();

  @Option(
      names = "--output-columns",
      paramLabel = "[STAGE=]COLUMNS",
      description =
          "The names and types of the rows' columns, such as 'site,clicks:long,cost:decimal(18,2)?'.")
  private List<String> columnDeclarations = new ArrayList<>();

  @Option(
      names = "--allow-schema-change",
      description = "Let a partition drop, reorder or change the type of its table's columns.")
  private boolean allowsSchemaChange;

  JobSettings addToSettings(JobSettings settings) {
    OutputFormat format = Objects.requireNonNullElse(chosenFormat, defaultFormat);
    OutputCompression defaultCompression =
        format == OutputFormat.PARQUET ? OutputCompression.ZSTD : OutputCompression.NONE;
    if (allowsSchemaChange) {
      settings = settings.withValue(SchemaCheck.ALLOWS_CHANGE_SETTING, "true");
    }
    try {
      Map<String, String> columnsByStage = parseDeclarations(settings);
      String columns = Objects.requireNonNullElse(columnsByStage.remove(""), "");
      for (Map.Entry<String, String> stage : columnsByStage.entrySet()) {
        settings =
            settings.withValue(OutputOptions.getColumnsSetting(stage.getKey()), stage.getValue());
      }
      return new OutputOptions(
              format,
              Objects.requireNonNullElse(compression, defaultCompression),
              hasHeader,
              partitionColumns,
              columns)
          .addToSettings(settings);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
  }

  /** Returns the declaration without a stage under "". */
  private Map<String, String> parseDeclarations(JobSettings settings) {
    List<PipelineGraph.Stage> stages =
        PipelineGraph.fromSettings(settings.values()).map(PipelineGraph::stages).orElse(List.of());
    Map<String, String> columnsByStage = new TreeMap<>();
    for (String declaration : columnDeclarations) {
      String name = declaration.substring(0, Math.max(0, declaration.indexOf('=')));
      String columns = declaration.substring(declaration.indexOf('=') + 1);
      DeclaredColumns.parseSchema(columns);
      if (!name.isEmpty()
          && stages.stream().noneMatch(stage -> stage.isPublished() && stage.name().equals(name))) {
        throw new IllegalArgumentException(
            "--output-columns names the stage " + name + ", which the job does not publish");
      }
      if (columnsByStage.put(name, columns) != null) {
        throw new IllegalArgumentException(
            "pass --output-columns once for each stage, and separate its columns by commas");
      }
    }
    return columnsByStage;
  }
}
