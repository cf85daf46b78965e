package dev.millrace.cli.run;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.format.record.JobSettings;
import dev.millrace.format.writer.OutputCompression;
import dev.millrace.runtime.output.DeclaredColumns;
import dev.millrace.runtime.output.OutputFormat;
import dev.millrace.runtime.output.OutputOptions;
import dev.millrace.runtime.output.SchemaCheck;
import dev.millrace.table.layout.BackfillSettings;
import dev.millrace.table.pipeline.PipelineGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
      paramLabel = "[STAGE=]COLUMN",
      description =
          "Write each row into the directory COLUMN=VALUE. Repeat it to nest directories.")
  private List<String> partitionDeclarations = new ArrayList<>();

  @Option(names = "--snake-case", description = "Write the component campaignId as campaign_id.")
  private boolean usesSnakeCase;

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
      Map<String, List<String>> partitionsByStage = new TreeMap<>();
      for (String declaration : partitionDeclarations) {
        String names = declaration.substring(declaration.indexOf('=') + 1);
        partitionsByStage
            .computeIfAbsent(
                parseStageName("--partition-by", declaration, settings), _ -> new ArrayList<>())
            .addAll(declaration.endsWith("=") ? List.of() : List.of(names.split(",")));
      }
      List<String> partitionColumns =
          Objects.requireNonNullElse(partitionsByStage.remove(""), List.of());
      settings = addStagePartitions(settings, partitionsByStage);
      return new OutputOptions(
              format,
              Objects.requireNonNullElse(compression, defaultCompression),
              hasHeader,
              partitionColumns,
              columns,
              usesSnakeCase)
          .addToSettings(settings);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
  }

  /** A stage's own settings take precedence over the job's. */
  private static JobSettings addStagePartitions(
      JobSettings settings, Map<String, List<String>> columnsByStage) {
    if (columnsByStage.isEmpty()) {
      return settings;
    }
    List<PipelineGraph.Stage> stages = new ArrayList<>();
    for (PipelineGraph.Stage stage :
        PipelineGraph.fromSettings(settings.values()).orElseThrow().stages()) {
      Map<String, String> own = new TreeMap<>(stage.settings());
      Optional.ofNullable(columnsByStage.get(stage.name()))
          .ifPresent(
              columns ->
                  own.put(BackfillSettings.PARTITION_COLUMNS_SETTING, String.join(",", columns)));
      stages.add(
          new PipelineGraph.Stage(
              stage.name(),
              stage.sources(),
              stage.lookups(),
              stage.reducerCount(),
              stage.isPublished(),
              own));
    }
    Map<String, String> values = new TreeMap<>(settings.values());
    values.putAll(new PipelineGraph(stages).toSettings());
    return new JobSettings(values);
  }

  /** Returns the published stage before the = of an option's value, or "" without one. */
  private static String parseStageName(String option, String value, JobSettings settings) {
    String name = value.substring(0, Math.max(0, value.indexOf('=')));
    if (!name.isEmpty()
        && PipelineGraph.fromSettings(settings.values()).stream()
            .flatMap(graph -> graph.stages().stream())
            .noneMatch(stage -> stage.isPublished() && stage.name().equals(name))) {
      throw new IllegalArgumentException(
          option + " names the stage " + name + ", which the job does not publish");
    }
    return name;
  }

  /** Returns the declaration without a stage under "". */
  private Map<String, String> parseDeclarations(JobSettings settings) {
    Map<String, String> columnsByStage = new TreeMap<>();
    for (String declaration : columnDeclarations) {
      String name = parseStageName("--output-columns", declaration, settings);
      String columns = declaration.substring(declaration.indexOf('=') + 1);
      DeclaredColumns.parseSchema(columns);
      if (columnsByStage.put(name, columns) != null) {
        throw new IllegalArgumentException(
            "pass --output-columns once for each stage, and separate its columns by commas");
      }
    }
    return columnsByStage;
  }
}
