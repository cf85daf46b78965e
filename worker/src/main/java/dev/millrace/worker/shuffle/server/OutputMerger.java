package dev.millrace.worker.shuffle.server;

import com.google.protobuf.ByteString;
import dev.millrace.protocol.message.FetchRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Merges a job's many small map outputs by partition, in memory, once reducers repeat the same list
 * of maps. A response is then a few copies, instead of several cache misses for each map. It is
 * only a cache: whatever it declines is served map by map. Thread-safe.
 */
final class OutputMerger {
  private static final int MIN_OUTPUT_COUNT = 32;
  private static final int MIN_PARTITION_COUNT = 16;
  private static final int MAX_WINDOW_COUNT = 2;

  private final int partitionCount;
  private final ReadAheadBudget budget;
  private final List<MergedWindow> windows = new CopyOnWriteArrayList<>(); // Oldest first.
  private ByteString previousMaps = ByteString.empty();
  private boolean closed;

  OutputMerger(int partitionCount, ReadAheadBudget budget) {
    this.partitionCount = partitionCount;
    this.budget = budget;
  }

  /** Returns false, having written nothing, if no merged window holds the response. */
  boolean tryWriteSegments(FetchRequest request, ResponseWriter response) throws IOException {
    for (MergedWindow window : windows) {
      if (window.matchesRequest(request) && !window.parts().isEmpty()) {
        for (SegmentWindow part : window.parts()) {
          part.writeMergedSegments(request.getPartition(), response);
        }
        return true;
      }
    }
    return false;
  }

  /** Merges {@code outputs}, which {@code request} names, if later reducers are likely to gain. */
  void mergeIfUseful(FetchRequest request, List<StoredOutput> outputs) {
    if (outputs.size() < MIN_OUTPUT_COUNT || partitionCount < 4 * MIN_PARTITION_COUNT) {
      return;
    }
    long totalBytes = outputs.stream().mapToLong(StoredOutput::getLengthBytes).sum();
    long maxBytes = budget.getWindowBytes() * outputs.size();
    long width = Math.min(partitionCount, maxBytes / 2 * partitionCount / totalBytes);
    if (width >= MIN_PARTITION_COUNT) {
      mergeIfRepeated(request, outputs, (int) width, maxBytes);
    }
  }

  synchronized void discardWindows() {
    while (!windows.isEmpty()) {
      budget.release(windows.removeFirst().getMemoryBytes());
    }
  }

  synchronized void close() {
    closed = true;
    discardWindows();
  }

  private synchronized void mergeIfRepeated(
      FetchRequest request, List<StoredOutput> outputs, int width, long maxBytes) {
    ByteString maps = request.getMaps();
    boolean isRepeated = maps.equals(previousMaps);
    previousMaps = maps;
    // A retry or backup of an earlier partition must not evict what the other reducers need next.
    boolean isAhead =
        windows.stream()
            .noneMatch(
                window ->
                    window.maps().equals(maps) && request.getPartition() < window.endPartition());
    if (closed || !isRepeated || !isAhead) {
      return;
    }
    outputs.forEach(StoredOutput::discardWindows);
    if (windows.size() == MAX_WINDOW_COUNT) {
      budget.release(windows.removeFirst().getMemoryBytes());
    }
    if (budget.tryReserve(maxBytes)) {
      int firstPartition = request.getPartition() / width * width;
      MergedWindow window =
          MergedWindow.read(
              maps,
              outputs,
              firstPartition,
              Math.min(partitionCount, firstPartition + width),
              maxBytes);
      budget.release(maxBytes - window.getMemoryBytes());
      windows.add(window);
    }
  }
}
