package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.MapOutputFile;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.protocol.message.AttemptId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One map attempt's output file. It holds no descriptor between requests. Thread-safe.
 *
 * <p>Reducers start roughly in partition order, so a read of a small segment also reads its
 * neighbors. The two windows with the highest partitions stay in memory, and a lower partition is
 * read alone. Each window is thus read at most once, even if all reducers run at the same time.
 */
final class StoredOutput {
  /** The largest single segment that is copied through memory; larger ones use sendfile. */
  private static final int MAX_COPIED_BYTES = 32 << 10;

  private static final int MAX_BLOCK_BYTES = 256 << 10;

  /** Reading failed before any byte of the segment was added to the response. */
  static final class UnreadableException extends IOException {
    UnreadableException(IOException cause) {
      super(
          cause instanceof NoSuchFileException
              ? cause.getMessage() + " is missing"
              : cause.getMessage(),
          cause);
    }
  }

  private final AttemptId attempt;
  private final Path path;
  private final long lengthBytes;
  private final ReadAheadBudget budget;
  private volatile @Nullable SegmentWindow upperWindow;
  private volatile @Nullable SegmentWindow lowerWindow;
  private boolean released;

  StoredOutput(AttemptId attempt, Path path, long lengthBytes, ReadAheadBudget budget) {
    this.attempt = attempt;
    this.path = path;
    this.lengthBytes = lengthBytes;
    this.budget = budget;
    budget.addOutputs(1);
  }

  long getLengthBytes() {
    return lengthBytes;
  }

  Path getPath() {
    return path;
  }

  AttemptId getAttempt() {
    return attempt;
  }

  /**
   * Adds the segment of {@code partition} to {@code response}.
   *
   * @param verifiedEncoding if not null, the segment is read from disk again and verified first
   */
  void writeSegment(
      int partition, @Nullable SegmentEncoding verifiedEncoding, ResponseWriter response)
      throws IOException {
    if (verifiedEncoding != null) {
      verifySegment(partition, verifiedEncoding);
    }
    SegmentWindow window = findWindow(partition);
    if (window != null) {
      window.writeSegment(partition, response);
      return;
    }
    try (MapOutputFile file = openFile()) {
      window = loadWindow(file, partition);
      if (window != null) {
        window.writeSegment(partition, response);
      } else {
        MapOutputFile.SegmentRange range = file.locateSegment(partition);
        response.transferSegment(file.getChannel(), range.offset(), range.length());
      }
    }
  }

  /** Reads consecutive segments at once, or returns null if they are too large or unreadable. */
  @Nullable SegmentWindow readBlock(int firstPartition, int partitionCount) {
    try (MapOutputFile file = openFile()) {
      return SegmentWindow.read(file, firstPartition, partitionCount, MAX_BLOCK_BYTES);
    } catch (IOException _) {
      return null; // Reading them one by one reports the loss.
    }
  }

  void writeFile(ResponseWriter response) throws IOException {
    try (MapOutputFile file = openFile()) {
      response.transferSegment(file.getChannel(), 0, lengthBytes);
    }
  }

  /** Returns this output's memory to the budget, permanently. */
  synchronized void release() {
    released = true;
    discardWindows();
    budget.addOutputs(-1);
  }

  private void verifySegment(int partition, SegmentEncoding encoding) throws IOException {
    discardWindows();
    MapOutputFile file = openFile();
    try (file) {
      file.verifySegment(attempt.getTaskIndex(), partition, encoding);
    } catch (IOException e) {
      throw new UnreadableException(e);
    }
  }

  MapOutputFile openFile() throws UnreadableException {
    try {
      return MapOutputFile.open(path);
    } catch (IOException e) {
      throw new UnreadableException(e);
    }
  }

  private @Nullable SegmentWindow findWindow(int partition) {
    SegmentWindow window = upperWindow;
    if (window == null || !window.containsPartition(partition)) {
      window = lowerWindow;
    }
    return window != null && window.containsPartition(partition) ? window : null;
  }

  /** Returns null if the segment is too large to copy. */
  private @Nullable SegmentWindow loadWindow(MapOutputFile file, int partition)
      throws UnreadableException {
    try {
      SegmentWindow window = readAhead(file, partition);
      return window != null ? window : SegmentWindow.read(file, partition, 1, MAX_COPIED_BYTES);
    } catch (IOException e) {
      throw new UnreadableException(e);
    }
  }

  /** Returns null if the segment should be read alone. Concurrent requests share one read. */
  private synchronized @Nullable SegmentWindow readAhead(MapOutputFile file, int partition)
      throws IOException {
    SegmentWindow window = findWindow(partition);
    SegmentWindow lower = lowerWindow;
    int partitionCount = file.getPartitionCount();
    if (window != null
        || partition >= partitionCount
        || (lower != null && partition < lower.getFirstPartition())) {
      return window;
    }
    long windowBytes = budget.getWindowBytes();
    int maxWidth = Math.clamp(windowBytes * partitionCount / lengthBytes, 1, 4096);
    for (int width = Integer.highestOneBit(maxWidth); width > 1; width /= 2) {
      int first = partition & -width;
      window =
          SegmentWindow.read(file, first, Math.min(width, partitionCount - first), windowBytes);
      if (window != null) {
        retainWindow(window);
        return window;
      }
    }
    return null;
  }

  private void retainWindow(SegmentWindow window) {
    SegmentWindow upper = upperWindow;
    if (released || !budget.tryReserve(window.getMemoryBytes() - getMemoryBytes(lowerWindow))) {
      discardWindows(); // They were sized when there were fewer outputs.
    } else if (upper != null && window.getFirstPartition() < upper.getFirstPartition()) {
      lowerWindow = window;
    } else {
      lowerWindow = upper;
      upperWindow = window;
    }
  }

  private synchronized void discardWindows() {
    budget.release(getMemoryBytes(upperWindow) + getMemoryBytes(lowerWindow));
    upperWindow = null;
    lowerWindow = null;
  }

  private static long getMemoryBytes(@Nullable SegmentWindow window) {
    return window == null ? 0 : window.getMemoryBytes();
  }
}
