package dev.millrace.cli.generate;

import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Determines a set of ad logs: one file for each ad server, each covering one day.
 *
 * @param skew the Zipf exponent of campaign popularity; 0 is uniform
 */
public record Dataset(
    int fileCount, long eventsPerFile, int campaignCount, double skew, long seed) {
  public static final int DEFAULT_CAMPAIGN_COUNT = 200_000;
  public static final double DEFAULT_SKEW = 1.1;

  /** Campaign IDs have seven digits. */
  static final int MAX_CAMPAIGN_COUNT = 10_000_000;

  private static final int MAX_FILE_COUNT = 100_000;
  private static final int MEAN_TSV_EVENT_BYTES = 219;

  public Dataset {
    if (fileCount < 1 || fileCount > MAX_FILE_COUNT) {
      throw new IllegalArgumentException(
          "file count must be 1 to " + MAX_FILE_COUNT + ": " + fileCount);
    }
    if (eventsPerFile < 1) {
      throw new IllegalArgumentException("events per file must be positive: " + eventsPerFile);
    }
    if (campaignCount < 1 || campaignCount > MAX_CAMPAIGN_COUNT) {
      throw new IllegalArgumentException(
          "campaign count must be 1 to " + MAX_CAMPAIGN_COUNT + ": " + campaignCount);
    }
    if (!(skew >= 0 && skew <= 10)) {
      throw new IllegalArgumentException("skew must be 0 to 10: " + skew);
    }
  }

  /** Returns the events per file that give about {@code totalBytes} of tab-separated text. */
  public static long computeEventsPerFile(long totalBytes, int fileCount) {
    return Math.ceilDiv(totalBytes, (long) Math.max(1, fileCount) * MEAN_TSV_EVENT_BYTES);
  }

  static Dataset fromParameters(UnaryOperator<String> parameters) {
    return new Dataset(
        Integer.parseInt(parameters.apply("fileCount")),
        Long.parseLong(parameters.apply("eventsPerFile")),
        Integer.parseInt(parameters.apply("campaignCount")),
        Double.parseDouble(parameters.apply("skew")),
        Long.parseLong(parameters.apply("seed")));
  }

  Map<String, String> toParameters() {
    return Map.of(
        "fileCount", Integer.toString(fileCount),
        "eventsPerFile", Long.toString(eventsPerFile),
        "campaignCount", Integer.toString(campaignCount),
        "skew", Double.toString(skew),
        "seed", Long.toString(seed));
  }
}
