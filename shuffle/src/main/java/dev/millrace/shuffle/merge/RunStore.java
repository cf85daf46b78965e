package dev.millrace.shuffle.merge;

import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.scratch.ScratchSpace;
import dev.millrace.shuffle.segment.BlockArena;
import dev.millrace.shuffle.segment.RecordWriter;
import dev.millrace.shuffle.segment.SegmentCodec;
import dev.millrace.shuffle.segment.SegmentEncoding;
import dev.millrace.shuffle.segment.SegmentIdentity;
import dev.millrace.shuffle.segment.SegmentSummary;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One partition's verified segments, in memory and in spills. Not thread-safe; {@link
 * SharedRunStore} serializes access, and decides which partition spills.
 *
 * <p>A merge of thousands of cursors misses the cache at every step. So tiny segments are merged in
 * groups as they arrive, and too many runs in memory are spilled.
 */
public final class RunStore implements AutoCloseable {
  private static final int MAX_TINY_RUN_BYTES = 4 << 10;
  private static final int TINY_GROUP_RUN_COUNT = 128;
  private static final int MAX_MEMORY_RUN_COUNT = 8192;

  private final TaskMemory memory;
  private final SpillSet spills;
  private final BlockArena decodedBlocks;

  private final List<MemoryRun> tinyRuns = new ArrayList<>();
  private final List<MemoryRun> memoryRuns = new ArrayList<>();
  private final long maxTinyBytes;

  /** The heap memory of {@link #tinyRuns}, which is covered by the merge budget. */
  private long tinyBytes;

  /** The memory of {@link #memoryRuns} outside pooled pages, which is reserved. */
  private long heapBytes;

  private long storedBytes;
  private long cursorBytes;

  /** How many of the first {@link #memoryRuns} have been decoded ahead. */
  private int decodedRunCount;

  RunStore(TaskMemory memory, ScratchSpace scratch, SegmentEncoding encoding, long maxTinyBytes) {
    this.memory = memory;
    this.maxTinyBytes = maxTinyBytes;
    decodedBlocks = new BlockArena(memory);
    spills = new SpillSet(memory, scratch, encoding);
  }

  /** Returns the length of the runs that {@link #spillMemoryRuns} would write. */
  long getSpillableBytes() {
    return storedBytes;
  }

  /** Returns the memory that merging the runs in memory will take. */
  long getCursorBytes() {
    return cursorBytes;
  }

  /** Takes ownership of a run and of its pages or file, even if a resulting spill fails. */
  void addRun(SortedRun run) {
    switch (run) {
      case FileRun fileRun -> spills.addRun(fileRun);

      case MemoryRun tinyRun
          when tinyRun.pooledPageCount() == 0
              && tinyRun.getHeapBytes() + tinyRun.getCursorBytes() <= MAX_TINY_RUN_BYTES ->
          addTinyRun(tinyRun);
      case MemoryRun memoryRun -> addMemoryRun(memoryRun);
    }
  }

  /** Decompresses one more run before the merge, and returns false if none is left or fits. */
  boolean tryDecodeRun() {
    while (decodedRunCount < memoryRuns.size()
        && memoryRuns.get(decodedRunCount).summary().maxDecodedLength() == 0) {
      decodedRunCount++;
    }
    if (decodedRunCount == memoryRuns.size() || !decodedBlocks.tryReserveBlock()) {
      return false;
    }
    memoryRuns.set(
        decodedRunCount, spills.decodeAhead(memoryRuns.get(decodedRunCount), decodedBlocks));
    decodedRunCount++;
    return true;
  }

  /** Returns the merge of all runs, which is valid until {@link #close}. Call it once. */
  public MergedRecords mergeAll() {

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
    if (tinyRuns.size() == TINY_GROUP_RUN_COUNT || tinyBytes > maxTinyBytes) {
      writeRun(spills.openMerge(tinyRuns)::copyRecords);
      tinyRuns.clear();
      tinyBytes = 0;
    }
  }

  private void writeRun(Consumer<RecordWriter> producer) {
    var groupOutput = new ByteArrayOutputStream((int) tinyBytes);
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
    storedBytes += run.summary().length();
    cursorBytes += run.getCursorBytes();
    memory.reserveBytes(run.getHeapBytes());
    if (memoryRuns.size() == MAX_MEMORY_RUN_COUNT) {
      spillMemoryRuns();
    }
  }

  void spillMemoryRuns() {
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
    storedBytes = 0;
    cursorBytes = 0;
  }
}
