package dev.millrace.systemtests.workload;

import dev.millrace.systemtests.history.History;
import dev.millrace.systemtests.history.HistoryEvent.OutputObserved;
import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.workload.SharedStorage.FileVersion;
import java.io.IOException;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Records what a reader finds in one job's output directory. */
final class OutputWatcher {
  private final String jobId;
  private final SharedStorage storage;
  private final String directory;
  private final History history;
  private @Nullable SortedMap<String, FileVersion> lastListing;

  OutputWatcher(String jobId, SharedStorage storage, String directory, History history) {
    this.jobId = jobId;
    this.storage = storage;
    this.directory = directory;
    this.history = history;
  }

  /** Lists the directory, and reads and records it if the listing has changed. */
  void recordIfChanged() {
    observeDirectory(false);
  }

  /** Reads and records the directory. Returns false if storage is unavailable. */
  boolean tryRecord() {
    return observeDirectory(true);
  }

  private synchronized boolean observeDirectory(boolean unconditional) {
    int startIndex = history.size();
    try {
      SortedMap<String, FileVersion> listing = storage.listDirectory(directory).orElse(null);
      if (unconditional || !Objects.equals(listing, lastListing)) {
        OutputSnapshot output = listing == null ? null : storage.readOutput(directory, listing);
        history.append(new OutputObserved(jobId, startIndex, output));
        lastListing = listing;
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
