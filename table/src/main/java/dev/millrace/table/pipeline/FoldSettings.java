package dev.millrace.table.pipeline;

import dev.millrace.table.manifest.SplitPlanner;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an unpublished stage whose only consumer has aggregates. See {@code
 * journal/decisions/stage-fold.md}.
 */
public final class FoldSettings {
  private static final String PREFIX = "stage.fold.";

  /** The result's size is measured in records, because its length depends on what is stored. */
  public static final String SIZED_BY_RECORDS = PREFIX + "sized-by-records";

  /** The consumer's class, if it cannot observe its splits. Reducers may then store its fold. */
  public static final String CONSUMER_CLASS = PREFIX + "consumer-class";

  /** Whether neither stage can observe the partitions of this one. */
  public static final String HAS_FREE_PARTITIONS = PREFIX + "has-free-partitions";

  private static final double RECORD_BYTES = 10;

  /** The slot count of most workers is a multiple of this. */
  private static final int SLOT_MULTIPLE = 4;

  private FoldSettings() {}

  /** Returns whether {@code key}, of a stage or of a whole pipeline, is one of these settings. */
  public static boolean isFoldSetting(String key) {
    return key.startsWith(PREFIX) || key.contains(".setting." + PREFIX);
  }

  /**
   * Returns the settings of {@code stage}, without these if the options rule out a fold: a skipped
   * record is saved with its split and offset, and a consumer without reducers folds nothing.
   */
  public static Map<String, String> selectSettings(
      PipelineGraph graph,
      PipelineGraph.Stage stage,
      @Nullable Integer requestedReducerCount,
      long maxBadRecords) {
    Map<String, String> settings = new TreeMap<>(stage.settings());
    var result = PipelineGraph.Source.forStage(stage.name());
    if (maxBadRecords > 0
        || graph.stages().stream()
            .anyMatch(
                other ->
                    other.uses(result)
                        && other.chooseReducerCount(requestedReducerCount, 1) == 0)) {
      settings.keySet().removeIf(FoldSettings::isFoldSetting);
    }
    return settings;
  }

  /** Returns the default reducer count of a stage that reads the result of {@code producer}. */
  public static int deriveReducerCount(
      PipelineGraph.Stage producer, long recordCount, int countByLength) {
    return producer.settings().containsKey(SIZED_BY_RECORDS)
        ? SplitPlanner.computeReducerCount(RECORD_BYTES * recordCount)
        : countByLength;
  }

  /** Rounds a default reducer count up so that it fills slots, if no result depends on it. */
  public static int roundReducerCount(Map<String, String> settings, int count) {
    return count > 1 && Boolean.parseBoolean(settings.get(HAS_FREE_PARTITIONS))
        ? Math.ceilDiv(count, SLOT_MULTIPLE) * SLOT_MULTIPLE
        : count;
  }
}
