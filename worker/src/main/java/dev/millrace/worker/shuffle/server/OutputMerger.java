package dev.millrace.worker.shuffle.server;

import dev.millrace.protocol.transport.Closeables;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a job's many small map outputs by partition, in the order in which a reducer first names
 * them. A response then costs one read for each {@link MergedPart}, instead of several cache misses
 * for each map. Each output is merged at most once, into one unlinked file. Thread-safe.
 */
final class OutputMerger {
  private static final Logger LOG = LoggerFactory.getLogger(OutputMerger.class);
  private static final int MIN_REQUEST_OUTPUTS = 32;
  private static final int MIN_PART_OUTPUTS = 8;
  private static final int MIN_PARTITION_COUNT = 64;
  private static final long MAX_PART_BYTES = 2 << 20;
  private static final int THREAD_COUNT = 6;

  private final int partitionCount;
  private final Set<StoredOutput> processedOutputs = new HashSet<>();
  private final Map<StoredOutput, MergedPart> partsByFirstOutput = new ConcurrentHashMap<>();
  private final AtomicLong fileLength = new AtomicLong();
  private @Nullable FileChannel file;
  private boolean closed;

  OutputMerger(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the part whose outputs are a prefix of {@code outputs}, if there is one. */
  @Nullable MergedPart findPart(List<StoredOutput> outputs) {
    MergedPart part = partsByFirstOutput.get(outputs.getFirst());
    return part != null
            && part.getOutputs()
                .equals(outputs.subList(0, Math.min(outputs.size(), part.getOutputs().size())))
        ? part
        : null;
  }

  /** Merges the runs of small, unmerged outputs among {@code outputs}, as far as it can. */
  synchronized void mergeOutputs(List<StoredOutput> outputs) {
    if (closed || outputs.size() < MIN_REQUEST_OUTPUTS || partitionCount < MIN_PARTITION_COUNT) {
      return;
    }
    Queue<List<StoredOutput>> groups = new LinkedBlockingQueue<>(groupOutputs(outputs));
    groups.forEach(processedOutputs::addAll);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = Math.min(THREAD_COUNT, groups.size()); i > 0; i--) {
        MergedPart.Writer writer = new MergedPart.Writer(openFile(outputs.getFirst()), fileLength);
        threads.execute(() -> writeParts(groups, writer));
      }
    } catch (IOException e) {
      LOG.info("Cannot merge map outputs: {}", e.toString());
    }
  }

  synchronized void close() {
    closed = true;
    if (file != null) {
      Closeables.closeQuietly(file);
    }
  }

  private List<List<StoredOutput>> groupOutputs(List<StoredOutput> outputs) {
    List<List<StoredOutput>> groups = new ArrayList<>();
    for (int start = 0; start < outputs.size(); ) {
      int end = start;
      long groupBytes = 0;
      while (end < outputs.size() && groupBytes < MAX_PART_BYTES && isMergeable(outputs.get(end))) {
        groupBytes += outputs.get(end++).getLengthBytes();
      }
      if (end - start >= MIN_PART_OUTPUTS) {
        groups.add(outputs.subList(start, end));
      }
      start = Math.max(end, start + 1);
    }
    return groups;
  }

  private boolean isMergeable(StoredOutput output) {
    return output.getLengthBytes() <= MAX_PART_BYTES / MIN_PART_OUTPUTS
        && !processedOutputs.contains(output);
  }

  private FileChannel openFile(StoredOutput sibling) throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              sibling.getPath().resolveSibling("merged"),
              StandardOpenOption.CREATE,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }

  private void writeParts(Queue<List<StoredOutput>> groups, MergedPart.Writer writer) {
    for (List<StoredOutput> group = groups.poll(); group != null; group = groups.poll()) {
      try {
        partsByFirstOutput.put(group.getFirst(), writer.writePart(group, partitionCount));
      } catch (IOException e) {
        // The group is served map by map, which also identifies a lost output.
        LOG.debug("Cannot merge {} map outputs", group.size(), e);
      }
    }
  }
}
