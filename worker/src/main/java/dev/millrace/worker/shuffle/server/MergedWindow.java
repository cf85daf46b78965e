package dev.millrace.worker.shuffle.server;

import com.google.protobuf.ByteString;
import dev.millrace.engine.segment.MapOutputFile;
import dev.millrace.protocol.message.FetchRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The responses to one list of map attempts, for consecutive partitions. Immutable.
 *
 * @param maps the serialized {@code MapAttemptList}
 * @param parts consecutive parts of each response; empty if the outputs could not be merged
 */
record MergedWindow(
    ByteString maps, int firstPartition, int endPartition, List<SegmentWindow> parts) {
  /** Parts are read in parallel, and one part's inputs fit in the processor's cache. */
  private static final int OUTPUTS_PER_PART = 64;

  /** Merges {@code outputs}, unless one is unreadable or the result exceeds {@code maxBytes}. */
  static MergedWindow read(
      ByteString maps,
      List<StoredOutput> outputs,
      int firstPartition,
      int endPartition,
      long maxBytes) {
    AtomicLong remainingBytes = new AtomicLong(maxBytes);
    int partCount = Math.ceilDiv(outputs.size(), OUTPUTS_PER_PART);
    List<SegmentWindow> parts;
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Optional<SegmentWindow>>> reads = new ArrayList<>();
      for (int start = 0; start < outputs.size(); start += OUTPUTS_PER_PART) {
        List<StoredOutput> inputs =
            outputs.subList(start, Math.min(outputs.size(), start + OUTPUTS_PER_PART));
        reads.add(
            CompletableFuture.supplyAsync(
                () -> readPart(inputs, firstPartition, endPartition, remainingBytes), readers));
      }
      parts = reads.stream().flatMap(read -> read.join().stream()).toList();
    }
    return new MergedWindow(
        maps, firstPartition, endPartition, parts.size() == partCount ? parts : List.of());
  }

  boolean matchesRequest(FetchRequest request) {
    return request.getPartition() >= firstPartition
        && request.getPartition() < endPartition
        && request.getMaps().equals(maps);
  }

  long getMemoryBytes() {
    return parts.stream().mapToLong(SegmentWindow::getMemoryBytes).sum();
  }

  private static Optional<SegmentWindow> readPart(
      List<StoredOutput> outputs, int firstPartition, int endPartition, AtomicLong remainingBytes) {
    List<SegmentWindow> windows = new ArrayList<>();
    for (StoredOutput output : outputs) {
      try (MapOutputFile file = output.openFile()) {
        if (file.getPartitionCount() < endPartition) {
          return Optional.empty();
        }
        long[] offsets =
            Arrays.copyOfRange(file.readSegmentOffsets(), firstPartition, endPartition + 1);
        if (remainingBytes.addAndGet(offsets[0] - offsets[offsets.length - 1]) < 0) {
          return Optional.empty();
        }
        windows.add(SegmentWindow.read(file.getChannel(), firstPartition, offsets));
      } catch (IOException e) {
        return Optional.empty(); // Serving map by map reports which output is lost.
      }
    }
    return Optional.of(SegmentWindow.merge(windows));
  }
}
