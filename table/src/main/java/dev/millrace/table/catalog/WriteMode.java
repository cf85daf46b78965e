package dev.millrace.table.catalog;

import java.util.Locale;
import java.util.Map;

/** What a job does to its output table. Each mode creates a table that does not exist. */
public enum WriteMode {
  /** The table must not exist. */
  CREATE,
  APPEND,
  OVERWRITE_PARTITIONS,
  OVERWRITE_WHERE,
  OVERWRITE_ALL;

  public static final String SETTING = "output.mode";

  /** The predicate of {@link #OVERWRITE_WHERE}. */
  public static final String PREDICATE_SETTING = "output.overwrite-where";

  /** Throws IllegalArgumentException if the settings name no mode. */
  public static WriteMode fromSettings(Map<String, String> settings) {
    WriteMode mode = valueOf(settings.getOrDefault(SETTING, "create").toUpperCase(Locale.ROOT));
    if (settings.containsKey(PREDICATE_SETTING) != (mode == OVERWRITE_WHERE)) {
      throw new IllegalArgumentException(
          PREDICATE_SETTING + " and " + SETTING + "=OVERWRITE_WHERE need each other");
    }
    return mode;
  }

  public boolean isOverwrite() {
    return this != CREATE && this != APPEND;
  }
}
