package dev.millrace.systemtests.history;

import java.util.Set;
import java.util.SortedMap;

/**
 * The content of an output directory.
 *
 * @param files every entry of the directory, by name
 * @param attemptsByMap for each map index, the attempts whose stamps appear in the output
 */
public record OutputSnapshot(
    SortedMap<String, FileSummary> files, SortedMap<Integer, Set<String>> attemptsByMap) {
  /** One file. {@code sha256} covers all of its bytes except attempt stamps. */
  public record FileSummary(String sha256, long rowCount, boolean sorted) {}
}
