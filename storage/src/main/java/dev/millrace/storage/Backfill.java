package dev.millrace.storage;

import java.util.Arrays;
import java.util.Map;

/** The setting of a job whose output directory is one partition of a table. */
public final class Backfill {
  /** Its value is the partition's path in the table, such as {@code dt=2027-01-07/}. */
  public static final String SETTING = "output.backfill";

  /** Its value is the names of {@code --partition-by}, separated by commas. */
  public static final String PARTITION_COLUMNS_SETTING = "output.partition-by";

  private Backfill() {}

  /**
   * Throws if a job would write a partition inside one of the same column, as {@code dt=X/dt=X}.
   */
  public static void checkOutput(StoragePath output, Map<String, String> settings) {
    for (StoragePath path = output; path.isPartition(); path = path.getParent()) {
      String name = path.getName();
      String column = name.substring(0, name.indexOf('='));
      if (Arrays.stream(settings.getOrDefault(PARTITION_COLUMNS_SETTING, "").split(","))
              .anyMatch(column::equalsIgnoreCase)
          && !("/" + getPartition(settings)).contains("/" + name + "/")) {
        throw new IllegalArgumentException(
            "Output %s names a partition of a column in %s, so the setting %s must hold %s/"
                .formatted(output, PARTITION_COLUMNS_SETTING, SETTING, name));
      }
    }
  }

  /** Returns the value of {@link #SETTING}, or "" for a job that writes a whole table. */
  public static String getPartition(Map<String, String> settings) {
    return settings.getOrDefault(SETTING, "");
  }

  /** Returns what precedes the paths of a stage's rows in a pipeline's output directory. */
  public static String getStagePrefix(String stageName, boolean isBackfill) {
    return isBackfill ? "" : stageName + "/";
  }
}
