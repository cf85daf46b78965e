package dev.millrace.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A directory's entries, read ahead of their use. A glob may pass over far more files than it
 * matches, so only the names of those are kept.
 */
record PrefetchedListing(List<LocatedStatus> entries, List<String> omittedFileNames) {
  /** Omits the visible regular files whose names {@code fileFilter} rejects. */
  static PrefetchedListing filterFiles(List<LocatedStatus> listing, Predicate<String> fileFilter) {
    List<LocatedStatus> entries = new ArrayList<>();
    List<String> omittedFileNames = new ArrayList<>();
    for (LocatedStatus entry : listing) {
      FileStatus status = entry.status();
      String name = status.path().getName();
      if (status.kind() != FileStatus.Kind.FILE || status.isHidden() || fileFilter.test(name)) {
        entries.add(entry);
      } else {
        omittedFileNames.add(name);
      }
    }
    return new PrefetchedListing(entries, omittedFileNames);
  }

  /** Returns whether {@code entries} has every file whose name {@code fileFilter} accepts. */
  boolean hasAllFiles(Predicate<String> fileFilter) {
    return omittedFileNames.stream().noneMatch(fileFilter);
  }
}
