package dev.millrace.worker.shuffle.catalog;

/**
 * When merging a job's outputs saves more than it costs ({@code journal/merged-map-outputs.md}).
 */
public record MergePolicy(int mapCount, int partitionCount) {
  /** A reducer merges the segments of fewer maps in one pass that stays in the processor cache. */
  private static final int MIN_MAP_COUNT = 256;

  /** A disk writes this much in the time of one seek. */
  private static final long SMALL_OUTPUT_BYTES = 512 << 10;

  /** Rewriting a larger share of the input would delay a job that its disks limit. */
  private static final int MIN_INPUT_TO_OUTPUT_RATIO = 8;

  /** Serving a shorter segment by itself takes longer than merging its records. */
  private static final int TINY_SEGMENT_BYTES = 1 << 10;

  private static final int MIN_DEMANDED_SEGMENT_COUNT = 4096;
  private static final long MAX_REMERGED_BYTES = 64 << 20;
  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 256;
  private static final long MIN_GROUP_BYTES = 8 << 20;
  private static final long TARGET_SEGMENT_BYTES = 32 << 10;
  private static final long MIN_IDLE_GROUP_BYTES = 1 << 20;
  private static final long IDLE_TARGET_SEGMENT_BYTES = 16 << 10;

  /** Returns whether a map's output is merged before any reducer requests it. */
  public boolean isMergedInBackground(long inputBytes, long outputBytes) {
    return mapCount >= MIN_MAP_COUNT
        && (outputBytes <= Math.max(SMALL_OUTPUT_BYTES, inputBytes / MIN_INPUT_TO_OUTPUT_RATIO)
            || hasTinySegments(outputBytes));
  }

  boolean hasTinySegments(long outputBytes) {
    return outputBytes < (long) partitionCount * TINY_SEGMENT_BYTES;
  }

  /** Returns whether a request should wait for the merge of this many tiny segments. */
  boolean isWorthWaiting(int outputCount) {
    return outputCount > 1 && (long) outputCount * partitionCount >= MIN_DEMANDED_SEGMENT_COUNT;
  }

  /** Small groups leave fewer outputs unmerged at the end, but need more levels of merges. */
  boolean isGroupComplete(int inputCount, long inputBytes, boolean hasIdleProcessors) {
    long targetBytes =
        hasIdleProcessors
            ? Math.max(MIN_IDLE_GROUP_BYTES, partitionCount * IDLE_TARGET_SEGMENT_BYTES)
            : Math.max(MIN_GROUP_BYTES, partitionCount * TARGET_SEGMENT_BYTES);
    return inputCount >= MAX_INPUT_COUNT
        || (inputCount >= MIN_INPUT_COUNT && inputBytes >= targetBytes);
  }

  /** A longer output may already be on the disk, or push its successor there. */
  boolean isMergedAgain(long mergedBytes) {
    return mergedBytes <= MAX_REMERGED_BYTES;
  }

  /** Returns whether most reducers already have an output, so that its merge would be unused. */
  boolean isMostlyServed(int servedCount) {
    return 2L * servedCount > partitionCount;
  }
}
