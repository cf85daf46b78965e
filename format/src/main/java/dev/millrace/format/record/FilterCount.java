package dev.millrace.format.record;

/** What a reader left out because of {@code --where} or a table's deletes. */
public enum FilterCount {
  /** Excluded by their statistics. */
  PRUNED_ROW_GROUPS("prunedRowGroups"),
  /** The rows of those row groups, and of the pages that their statistics excluded. */
  PRUNED_ROWS("prunedRows"),
  /** Excluded by their values. */
  FILTERED_ROWS("filteredRows"),
  /** Deleted from a table, and neither pruned nor filtered. */
  DELETED_ROWS("deletedRows");

  /** The name in reports and the coordinator's log. */
  final String key;

  FilterCount(String key) {
    this.key = key;
  }
}
