package dev.millrace.cli.run;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.engine.format.output.OutputFormat;
import dev.millrace.engine.format.output.OutputOptions;
import dev.millrace.engine.output.OutputCompression;
import dev.millrace.engine.program.JobSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a job's rows become files. */
final class OutputFileOptions {
  @Option(
      names = "--output-format",
      paramLabel = "FORMAT",
      description = "tsv, csv, json or parquet. Default: tsv.")
  private OutputFormat format = OutputFormat.TSV;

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

  JobSettings addToSettings(JobSettings settings) {
    OutputCompression defaultCompression =
        format == OutputFormat.PARQUET ? OutputCompression.ZSTD : OutputCompression.NONE;
    try {
      return new OutputOptions(
              format,
              Objects.requireNonNullElse(compression, defaultCompression),
              hasHeader,
              partitionColumns)
          .addToSettings(settings);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
  }
}
