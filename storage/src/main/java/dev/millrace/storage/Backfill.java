package dev.millrace.storage;

import java.util.Map;

/** The setting of a job whose output directory is one partition of a table. */
public final class Backfill {
  /** Its value is the partition's path in the table, such as {@code dt=2027-01-07/}. */
  public static final String SETTING = "output.backfill";

  private Backfill() {}

  /** Returns the value of {@link #SETTING}, or "" for a job that writes a whole table. */
  public static String getPartition(Map<String, String> settings) {
    return settings.getOrDefault(SETTING, "");
  }

  /** Returns what precedes the paths of a stage's rows in a pipeline's output directory. */
  public static String getStagePrefix(String stageName, boolean isBackfill) {
    return isBackfill ? "" : stageName + "/";
  }
}
