package dev.millrace.cli.generate;

import dev.millrace.cli.support.ByteSizeConverter;
import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.cli.support.OptionChecks;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a {@link Dataset}. */
public final class DatasetOptions {
  /** Fits in one HDFS block of 128 MiB. */
  private static final long DEFAULT_FILE_BYTES = 125_000_000;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description = "The approximate size as tab-separated text. Default: 512m.")
  private long totalBytes = 512 << 20;

  @Option(names = "--files", paramLabel = "N", description = "Default: one for each 125 MB.")
  private @Nullable Integer fileCount;

  @Option(
      names = "--campaigns",
      paramLabel = "N",
      description = "Distinct campaigns; each has up to 24 rollup keys. Default: 200000.")
  private int campaignCount = Dataset.DEFAULT_CAMPAIGN_COUNT;

  @Option(
      names = "--skew",
      paramLabel = "S",
      description = "The Zipf exponent of campaign popularity; 0 is uniform. Default: 1.1.")
  private double skew = Dataset.DEFAULT_SKEW;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Equal options give equal bytes. Default: 42.")
  private long seed = 42;

  public Dataset createDataset() {
    OptionChecks.requireAtLeast("--size", totalBytes, 1);
    int count =
        fileCount != null
            ? fileCount
            : Math.clamp(Math.ceilDiv(totalBytes, DEFAULT_FILE_BYTES), 1, Integer.MAX_VALUE);
    try {
      return new Dataset(
          count, Dataset.computeEventsPerFile(totalBytes, count), campaignCount, skew, seed);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
  }
}
