package dev.millrace.worker.shuffle.server;

import dev.millrace.engine.segment.CorruptSegmentException;
import dev.millrace.engine.segment.MapOutputFile;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.protocol.message.AttemptId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One map attempt's output file. It holds no descriptor between requests. Thread-safe.
 *
 * <p>Reducers start roughly in partition order, so a read of a small segment also reads its
 * neighbors. The last two such windows stay in memory.
 */
final class StoredOutput {
  /** The largest single segment that is copied through memory; larger ones use sendfile. */
  private static final int MAX_COPIED_BYTES = 32 << 10;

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
  private volatile @Nullable SegmentWindow newerWindow;
  private volatile @Nullable SegmentWindow olderWindow;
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
    SegmentWindow window = newerWindow;
    if (window == null || !window.containsPartition(partition)) {
      window = olderWindow;
    }
    return window != null && window.containsPartition(partition) ? window : null;
  }

  /** Returns null if the segment is too large to copy. Concurrent requests share one read. */
  private synchronized @Nullable SegmentWindow loadWindow(MapOutputFile file, int partition)
      throws UnreadableException {
    SegmentWindow window = findWindow(partition);
    if (window != null) {
      return window;
    }
    try {
      int partitionCount = file.getPartitionCount();
      if (partition >= partitionCount) {
        throw new CorruptSegmentException(path + " has no partition " + partition);
      }
      long windowBytes = budget.getWindowBytes();
      int width =
          Integer.highestOneBit(Math.clamp(windowBytes * partitionCount / lengthBytes, 1, 4096));
      long[] offsets = file.readSegmentOffsets();
      for (; width >= 1; width /= 2) {
        int first = partition & -width;
        int end = Math.min(first + width, partitionCount);
        if (offsets[end] - offsets[first] <= (width > 1 ? windowBytes : MAX_COPIED_BYTES)) {
          window =
              SegmentWindow.read(
                  file.getChannel(), first, Arrays.copyOfRange(offsets, first, end + 1));
          if (width > 1) {
            retainWindow(window);
          }
          return window;
        }
      }
      return null;
    } catch (IOException e) {
      throw new UnreadableException(e);
    }
  }

  private void retainWindow(SegmentWindow window) {
    if (!released && budget.tryReserve(window.getMemoryBytes() - getMemoryBytes(olderWindow))) {
      olderWindow = newerWindow;
      newerWindow = window;
    } else {
      discardWindows(); // They were sized when there were fewer outputs.
    }
  }

  private synchronized void discardWindows() {
    budget.release(getMemoryBytes(newerWindow) + getMemoryBytes(olderWindow));
    newerWindow = null;
    olderWindow = null;
  }

  private static long getMemoryBytes(@Nullable SegmentWindow window) {
    return window == null ? 0 : window.getMemoryBytes();
  }
}
