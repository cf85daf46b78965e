package dev.millrace.runtime.task;

import dev.millrace.format.record.InputTally;
import dev.millrace.format.record.RowShape;
import dev.millrace.shuffle.segment.ShuffleTotals;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a successful attempt.
 *
 * @param outputs the rows of a reduce, or of a map in a map-only job
 */
public record TaskResult(
    Summary summary,
    List<StagedFile> outputs,
    @Nullable RowShape rowShape,
    Map<String, Long> counters,
    Map<String, Long> phaseNanos,
    PrefixComparison prefixComparison) {
  /** The part of a result that depends on the kind of task. */
  public sealed interface Summary {}

  /**
   * Describes a map's input and output.
   *
   * @param digest of the logical output, including the order of each key's values
   * @param storedBytes the length of the map output file; 0 in a map-only job
   * @param badRecords present if records were skipped
   * @param skippedDigest identifies those of them that had a declared exception; 0 without any
   * @param firstBadRecord describes the first of them; empty without any
   */
  public record MapSummary(
      long digest,
      ShuffleTotals produced,
      long inputBytes,
      long inputRecords,
      long storedBytes,
      @Nullable StagedFile badRecords,
      long skippedDigest,
      String firstBadRecord,
      InputTally inputTally,
      Map<Integer, Long> largePartitionBytes)
      implements Summary {}

  /**
   * Describes what a reducer was fed.
   *
   * @param mapFingerprint the sum of the fingerprint terms over all maps
   * @param heaviestKey the key with the most records, truncated for display
   */
  public record ReduceSummary(
      long mapFingerprint,
      ShuffleTotals consumed,
      long keyCount,
      String heaviestKey,
      long heaviestKeyRecords)
      implements Summary {}

  /**
   * A synced and closed file in the job's attempt directory.
   *
   * @param path relative to the output directory; empty for a file of bad records
   */
  public record StagedFile(String name, String path, long length, int crc32c, long recordCount) {}
}
