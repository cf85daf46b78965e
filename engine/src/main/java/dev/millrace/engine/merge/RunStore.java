package dev.millrace.engine.merge;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.segment.BlockArena;
import dev.millrace.engine.segment.RecordWriter;
import dev.millrace.engine.segment.SegmentCodec;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.engine.segment.SegmentIdentity;
import dev.millrace.engine.segment.SegmentSummary;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A reducer's verified segments: in memory while they fit, and merged into a spill when it is full.
 * Not thread-safe; {@link SharedRunStore} serializes access.
 *
 * <p>A merge of thousands of cursors misses the cache at every step. So tiny segments are merged in
 * groups as they arrive, and memory also counts as full when it holds too many runs.
 */
final class RunStore implements AutoCloseable {
  private static final int MAX_TINY_RUN_BYTES = 4 << 10;
  private static final int TINY_GROUP_RUN_COUNT = 128;
  private static final int MAX_MEMORY_RUN_COUNT = 8192;

  private final TaskMemory memory;
  private final SpillSet spills;
  private final BlockArena decodedBlocks;

  private final List<MemoryRun> tinyRuns = new ArrayList<>();
  private final List<MemoryRun> memoryRuns = new ArrayList<>();
  private final ByteArrayOutputStream groupOutput = new ByteArrayOutputStream();

  /** The heap memory of {@link #tinyRuns}, which is covered by the merge budget. */
  private long tinyBytes;

  /** The heap memory of {@link #memoryRuns} and their cursors, which is reserved. */
  private long heapBytes;

  /** How many of the first {@link #memoryRuns} have been decoded ahead. */
  private int decodedRunCount;

  /** A duplicate segment may arrive during the final merge, and must not spill its runs. */
  private boolean isMerging;

  RunStore(TaskMemory memory, ScratchSpace scratch, SegmentEncoding encoding) {
    this.memory = memory;

    decodedBlocks = new BlockArena(memory);
    this.spills = new SpillSet(memory, scratch, encoding);
  }

  /** Returns pages for {@code length} bytes, which the caller then owns, or an empty list. */
  List<byte[]> acquirePages(long length, boolean maySpill) {
    List<byte[]> acquired = memory.tryAcquirePages(length);
    if (acquired.isEmpty() && maySpill && !isMerging && !memoryRuns.isEmpty()) {
      spillMemoryRuns();
      return memory.tryAcquirePages(length);
    }
    return acquired;
  }

  /** Takes ownership of a run and of its pages or file, even if a resulting spill fails. */
  void addRun(SortedRun run) {
    switch (run) {
      case FileRun fileRun -> spills.addRun(fileRun);

      case MemoryRun tinyRun
          when tinyRun.pooledPageCount() == 0 && tinyRun.getHeapBytes() <= MAX_TINY_RUN_BYTES ->
          addTinyRun(tinyRun);
      case MemoryRun memoryRun -> addMemoryRun(memoryRun);
    }
  }

  /** Decompresses one more run before the merge, and returns false if none is left or fits. */
  boolean tryDecodeRun() {
    if (decodedRunCount == memoryRuns.size() || !decodedBlocks.tryReserveBlock()) {
      return false;
    }
    memoryRuns.set(
        decodedRunCount, spills.decodeAhead(memoryRuns.get(decodedRunCount), decodedBlocks));
    decodedRunCount++;
    return true;
  }

  MergedRecords mergeAll() {
    isMerging = true;

    List<MemoryRun> runs = new ArrayList<>(memoryRuns);
    runs.addAll(tinyRuns);
    return spills.mergeAllWith(runs);
  }

  @Override
  public void close() {
    releaseMemoryRuns();
    spills.close();
  }

  private void addTinyRun(MemoryRun run) {
    if (run.summary().recordCount() == 0) {
      return;
    }
    tinyRuns.add(run);
    tinyBytes += run.getHeapBytes();
    if (tinyRuns.size() == TINY_GROUP_RUN_COUNT || tinyBytes > memory.getMergeBudgetBytes() / 4) {
      writeRun(spills.openMerge(tinyRuns)::copyRecords);
      tinyRuns.clear();
      tinyBytes = 0;
    }
  }

  private void writeRun(Consumer<RecordWriter> producer) {
    groupOutput.reset();
    try (var codec = new SegmentCodec(SegmentEncoding.LOOPBACK)) {
      var writer = new RecordWriter(codec, groupOutput::write, SegmentIdentity.SPILL);
      producer.accept(writer);
      SegmentSummary summary = writer.finishSpill(groupOutput::size);
      groupOutput.writeBytes(new byte[TaskMemory.PADDING_BYTES]);
      addMemoryRun(MemoryRun.ofArray(SegmentIdentity.SPILL, summary, groupOutput.toByteArray()));
    }
  }

  private void addMemoryRun(MemoryRun run) {
    memoryRuns.add(run);
    heapBytes += run.getHeapBytes();
    memory.reserveBytes(run.getHeapBytes());
    // A little excess is tolerated, or the cursor of the last page would force a spill.
    boolean isFull =
        memory.getReservedBytes() > memory.getRecordBudgetBytes()
            && heapBytes > memory.getMergeBudgetBytes() / 4;
    if (isFull || memoryRuns.size() == MAX_MEMORY_RUN_COUNT) {
      spillMemoryRuns();
    }
  }

  private void spillMemoryRuns() {
    spills.spillRuns(memoryRuns);
    releaseMemoryRuns();
  }

  private void releaseMemoryRuns() {
    memoryRuns.forEach(run -> run.releasePages(memory));
    memoryRuns.clear();
    decodedBlocks.clear();
    decodedRunCount = 0;
    memory.releaseBytes(heapBytes);
    heapBytes = 0;
  }
}
