package dev.millrace.engine.merge;

import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.segment.SegmentEncoding;
import dev.millrace.engine.segment.SegmentIdentity;
import dev.millrace.engine.segment.SegmentSummary;
import java.util.ArrayList;
import java.util.List;

/**
 * A reducer's verified segments: in memory while they fit, and merged into a spill when it is full.
 * Not thread-safe; {@link SegmentStore} serializes access.
 */
final class RunStore implements AutoCloseable {
  private final TaskMemory memory;
  private final SpillSet spills;
  private final List<MemoryRun> memoryRuns = new ArrayList<>();
  private final List<byte[]> pages = new ArrayList<>();

  /** The page that small segments are appended to, or no page. Its runs share this list. */
  private List<byte[]> sharedPage = List.of();

  private int sharedPageOffset;

  /** Reserved for the cursors of {@link #memoryRuns}, so that they can always be merged at once. */
  private long cursorBytes;

  RunStore(TaskMemory memory, ScratchSpace scratch, SegmentEncoding encoding) {
    this.memory = memory;
    this.spills = new SpillSet(memory, scratch, encoding);
  }

  /** Copies a segment of at most one page, unless transfers in progress hold all the memory. */
  boolean tryAddCopy(SegmentIdentity identity, SegmentSummary summary, byte[] bytes) {
    int length = (int) summary.length();
    if (sharedPage.isEmpty() || sharedPageOffset + length > memory.getPageBytes()) {
      sharedPage = acquirePages(length, true);
      if (sharedPage.isEmpty()) {
        return false;
      }
      pages.addAll(sharedPage);
      sharedPageOffset = 0;
    }
    var run = new MemoryRun(identity, summary, sharedPage, sharedPageOffset);
    System.arraycopy(bytes, 0, sharedPage.getFirst(), sharedPageOffset, length);
    sharedPageOffset += length;
    registerRun(run);
    return true;
  }

  /** Returns pages for {@code length} bytes, which the caller then owns, or an empty list. */
  List<byte[]> acquirePages(long length, boolean maySpill) {
    List<byte[]> acquired = memory.tryAcquirePages(length);
    if (acquired.isEmpty() && maySpill && !memoryRuns.isEmpty()) {
      spillMemoryRuns();
      return memory.tryAcquirePages(length);
    }
    return acquired;
  }

  /** Takes ownership of a run and of its pages or file, even if this throws {@link TaskFailure}. */
  void addRun(SortedRun run) {
    switch (run) {
      case FileRun fileRun -> spills.addRun(fileRun);
      case MemoryRun memoryRun -> {
        pages.addAll(memoryRun.pages());
        registerRun(memoryRun);
      }
    }
  }

  MergedRecords mergeAll() {
    return spills.mergeAllWith(memoryRuns);
  }

  @Override
  public void close() {
    releaseMemory();
    spills.close();
  }

  private void registerRun(MemoryRun run) {
    memoryRuns.add(run);
    cursorBytes += run.getCursorBytes();
    if (!memory.tryReserveBytes(run.getCursorBytes())) {
      memory.reserveBytes(run.getCursorBytes());
      if (cursorBytes > memory.getMergeBudgetBytes() / 4) {
        spillMemoryRuns();
      }
    }
  }

  private void spillMemoryRuns() {
    spills.spillRuns(memoryRuns);
    releaseMemory();
  }

  private void releaseMemory() {
    memoryRuns.clear();
    pages.forEach(memory::releasePage);
    pages.clear();
    sharedPage = List.of();
    memory.releaseBytes(cursorBytes);
    cursorBytes = 0;
  }
}
