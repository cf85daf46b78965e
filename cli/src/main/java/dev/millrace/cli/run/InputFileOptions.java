package dev.millrace.cli.run;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.format.record.InputOption;
import dev.millrace.format.record.JobSettings;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that say how input files are read. {@code NAME=} selects a pipeline's input. */
final class InputFileOptions {
  @Option(
      names = "--where",
      paramLabel = "[NAME=]PREDICATE",
      description = "Read only the rows of typed input for which this condition of SQL is true.")
  private List<String> predicates = new ArrayList<>();

  @Option(
      names = "--input-format",
      paramLabel = "[NAME=]FORMAT",
      description =
          "text, tsv, csv, json, parquet, avro or orc; with NAME, of one input of a pipeline. Default: by suffix and magic number.")
  private List<String> formats = new ArrayList<>();

  @Option(
      names = "--encoding",
      paramLabel = "[NAME=]CHARSET",
      description = "The charset of text input, such as windows-1252 or UTF-16. Default: UTF-8.")
  private List<String> encodings = new ArrayList<>();

  @Option(
      names = "--delimiter",
      paramLabel = "[NAME=]CHAR",
      description = "The delimiter of CSV or TSV input, or tab. Default: by the first rows.")
  private List<String> delimiters = new ArrayList<>();

  @Option(
      names = "--quoting",
      paramLabel = "[NAME=]STYLE",
      description = "double (RFC 4180), backslash or none. Default: by the first rows.")
  private List<String> quotingStyles = new ArrayList<>();

  @Option(
      names = "--decimal-separator",
      paramLabel = "[NAME=]MARK",
      description = "point or comma, for a typed job's numbers in CSV or TSV.")
  private List<String> decimalSeparators = new ArrayList<>();

  @Option(names = "--header", description = "Each input file has a line of column names.")
  private boolean hasHeader;

  @Option(
      names = "--header-line",
      paramLabel = "[NAME=]N",
      description = "Line N of each input file is its header; the lines above it are skipped.")
  private List<String> headerLines = new ArrayList<>();

  @Option(
      names = "--repeated-header",
      paramLabel = "[NAME=]RULE",
      description = "skip or keep a later line that equals the header.")
  private List<String> repeatedHeaderRules = new ArrayList<>();

  JobSettings addToSettings(JobSettings settings) {
    Map<InputOption, List<String>> arguments =
        new EnumMap<>(
            Map.of(
                InputOption.WHERE, predicates,
                InputOption.FORMAT, formats,
                InputOption.ENCODING, encodings,
                InputOption.DELIMITER, delimiters,
                InputOption.QUOTING, quotingStyles,
                InputOption.DECIMAL_SEPARATOR, decimalSeparators,
                InputOption.HEADER_LINE, headerLines,
                InputOption.REPEATED_HEADER, repeatedHeaderRules));
    try {
      for (Map.Entry<InputOption, List<String>> option : arguments.entrySet()) {
        for (String argument : option.getValue()) {
          settings = option.getKey().addToSettings(settings, argument);
        }
      }
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
    return settings.withHeader(hasHeader);
  }
}
