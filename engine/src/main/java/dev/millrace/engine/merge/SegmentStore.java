package dev.millrace.engine.merge;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchOutput;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.segment.BlockReader;
import dev.millrace.engine.segment.CorruptSegmentException;
import dev.millrace.engine.segment.FingerprintFunction;
import dev.millrace.engine.segment.SegmentCodec;
import dev.millrace.engine.segment.SegmentCompression;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.engine.segment.SegmentIdentity;
import dev.millrace.engine.segment.SegmentSink;
import dev.millrace.engine.segment.SegmentSummary;
import dev.millrace.engine.segment.ShuffleTotals;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.IOUtils;

/**
 * Receives, verifies and keeps the segments of one partition, in which each map must occur once.
 * Transfers run outside the lock, into memory or a file of their own, so a stalled source delays no
 * other.
 */
public final class SegmentStore implements SegmentSink, AutoCloseable {
  /**
   * Totals over the accepted segments.
   *
   * @param fingerprint the sum of the terms of their maps
   * @param correction the totals of the records that the maps produced, minus those of the segments
   */
  public record Totals(
      int mapCount,
      long storedBytes,
      long recordCount,
      long fingerprint,
      ShuffleTotals correction) {}

  /** A generous estimate of the memory for reading one file. */
  private static final int FILE_CURSOR_BYTES = 80 << 10;

  private static final int DECODE_POLL_MILLIS = 20;

  private final TaskMemory memory;
  private final ScratchSpace scratch;
  private final SegmentEncoding encoding;
  private final int partition;
  private final int mapCount;
  private final FingerprintFunction fingerprint;
  private final SharedRunStore runs;

  /** Whether one pass could merge all segments from files, so that spilling would be wasted. */
  private final boolean isSinglePass;

  /** Verification decompresses nothing, so these hold no native memory and are not closed. */
  private final Queue<SegmentCodec> idleCodecs = new ConcurrentLinkedQueue<>();

  private final CompletableFuture<Totals> completion = new CompletableFuture<>();
  private volatile Totals totals = new Totals(0, 0, 0, 0, ShuffleTotals.ZERO);

  // Guarded by this.
  private final BitSet acceptedMaps;

  private boolean closed;

  public SegmentStore(
      TaskMemory memory,
      ScratchSpace scratch,
      SegmentEncoding encoding,
      int partition,
      int mapCount,
      FingerprintFunction fingerprint) {
    this.fingerprint = fingerprint;
    this.memory = memory;
    this.scratch = scratch;
    this.encoding = encoding;
    this.partition = partition;
    this.mapCount = mapCount;
    isSinglePass =
        mapCount
            <= Math.min(SpillSet.MAX_OPEN_FILES, memory.getMergeBudgetBytes() / FILE_CURSOR_BYTES);
    runs = new SharedRunStore(new RunStore(memory, scratch, encoding), memory, scratch);
    acceptedMaps = new BitSet(mapCount);

    if (mapCount == 0) {
      completion.complete(totals);
    }
  }

  @Override
  public boolean acceptSegment(int[] mapIndexes, long length, InputStream input)
      throws IOException {
    for (int mapIndex : mapIndexes) {
      Objects.checkIndex(mapIndex, mapCount);
    }
    SegmentIdentity identity = SegmentIdentity.ofMaps(mapIndexes, partition);
    if (length <= 0) {
      throw new CorruptSegmentException("The " + identity + " has length " + length);
    }
    SegmentCodec idleCodec = idleCodecs.poll();
    SegmentCodec codec = idleCodec != null ? idleCodec : new SegmentCodec(encoding);
    try {
      SortedRun run =
          length <= getMaxUnpooledBytes()
              ? receiveSmallSegment(codec, identity, (int) length, input)
              : receiveLargeSegment(codec, identity, length, input);
      return commitRun(mapIndexes, length, run);
    } catch (RuntimeException | Error e) {
      abort(e);
      throw e;
    } finally {
      idleCodecs.add(codec);
    }
  }

  /** Makes {@link #awaitSegments} throw {@code cause}, unless all segments have been accepted. */
  public void abort(Throwable cause) {
    completion.completeExceptionally(cause);
  }

  /**
   * Waits until every map's segment has been accepted, and meanwhile decompresses those that have
   * arrived. That starts with half of the maps, when the memory that the rest need is known.
   */
  public void awaitSegments() {
    while (encoding.compression() != SegmentCompression.NONE && !completion.isDone()) {
      if (totals.mapCount() < mapCount / 2 || !runs.tryDecodeRun()) {
        waitForCompletion();
      }
    }
    try {
      completion.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw e;
      }
    }
  }

  /** Never blocks. */
  public Totals getTotals() {
    return totals;
  }

  /** Returns the merge of all segments. Call it once, after {@link #awaitSegments}. */
  public MergedRecords mergeSegments() {
    return runs.mergeAll();
  }

  /** Frees all memory and files. A transfer in progress frees its own when it ends. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    runs.close();
  }

  private void waitForCompletion() {
    try {
      completion.get(DECODE_POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException | ExecutionException _) {
      // The caller checks the outcome.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      abort(new TaskFailure(TaskFailure.Kind.CANCELLED, "The attempt was interrupted"));
    }
  }

  private static SortedRun receiveSmallSegment(
      SegmentCodec codec, SegmentIdentity identity, int length, InputStream input)
      throws IOException {
    byte[] bytes = new byte[length + TaskMemory.PADDING_BYTES];
    IOUtils.readFully(input, bytes, 0, length);
    SegmentSummary summary = BlockReader.rewriteSegment(codec, identity, bytes, length);
    return MemoryRun.ofArray(identity, summary, bytes);
  }

  private SortedRun receiveLargeSegment(
      SegmentCodec codec, SegmentIdentity identity, long length, InputStream input)
      throws IOException {
    int lastPageLength = (int) (length % memory.getPageBytes());
    int unpooledBytes = lastPageLength <= getMaxUnpooledBytes() ? lastPageLength : 0;
    List<byte[]> pooledPages = acquirePages(length - unpooledBytes);
    if (pooledPages.isEmpty()) {
      return receiveIntoFile(codec, identity, length, input);
    }

    List<byte[]> pages = new ArrayList<>(pooledPages);
    SegmentSummary summary = null;
    try {
      if (unpooledBytes > 0) {
        pages.add(new byte[unpooledBytes + TaskMemory.PADDING_BYTES]);
      }
      var output = new PageOutput(pages, memory.getPageBytes());
      summary = BlockReader.copySegment(codec, identity, input, length, output);
    } finally {
      if (summary == null) {
        pooledPages.forEach(memory::releasePage);
      }
    }
    return new MemoryRun(identity, summary, pages, pooledPages.size(), null);
  }

  /** A page that holds less would waste memory, which a reducer pays for with a spill. */
  private int getMaxUnpooledBytes() {
    return memory.getPageBytes() / 4 * 3;
  }

  /** Returns pages for a large segment, or an empty list if it should be stored in a file. */
  private List<byte[]> acquirePages(long length) {
    checkRunning();
    // A file then costs no merge pass, and its memory in the page cache is reclaimable, whereas
    // pages stay resident for later tasks (journal/reduce-side-merge.md).
    if (isSinglePass && memory.getReservedBytes() + length > memory.getBudgetBytes() / 2) {
      return List.of();
    }
    boolean maySpill = !isSinglePass && length <= memory.getRecordBudgetBytes() / 4;
    return runs.acquirePages(length, maySpill);
  }

  private SortedRun receiveIntoFile(
      SegmentCodec codec, SegmentIdentity identity, long length, InputStream input)
      throws IOException {
    Path path = scratch.allocateSpillPath();
    try (var output = ScratchOutput.createFile(scratch, path, memory)) {
      SegmentSummary summary =
          BlockReader.copySegment(codec, identity, input, length, output::write);
      output.finish();
      return new FileRun(path, identity, summary);
    }
  }

  /** Adds a run to the store, or discards it if it is a duplicate or comes too late. */
  private boolean commitRun(int[] mapIndexes, long receivedBytes, SortedRun run) {
    if (!tryAcceptRun(mapIndexes, receivedBytes, run)) {
      runs.discardRun(run);
      checkRunning();
      return false;
    }
    runs.addFullBatch();
    return true;
  }

  private synchronized boolean hasEnded() {
    return closed || completion.isCompletedExceptionally();
  }

  private void checkRunning() {
    if (hasEnded()) {
      throw SharedRunStore.createEndedFailure();
    }
  }

  private synchronized boolean tryAcceptRun(int[] mapIndexes, long receivedBytes, SortedRun run) {
    if (hasEnded()) {
      return false;
    }
    for (int mapIndex : mapIndexes) {
      if (acceptedMaps.get(mapIndex)) {
        return false;
      }
    }
    runs.enqueueRun(run);
    for (int mapIndex : mapIndexes) {
      acceptedMaps.set(mapIndex);
    }
    SegmentSummary summary = run.summary();
    Totals previous = totals;
    var updated =
        new Totals(
            previous.mapCount() + mapIndexes.length,
            previous.storedBytes() + receivedBytes,
            previous.recordCount() + summary.recordCount(),
            previous.fingerprint() + fingerprint.computeSum(run.identity(), summary),
            previous.correction().add(summary.correction()));
    totals = updated;
    if (updated.mapCount() == mapCount) {
      completion.complete(updated);
    }
    return true;
  }
}
