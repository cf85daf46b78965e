package dev.millrace.shuffle.merge;

import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.segment.BlockReader;
import dev.millrace.shuffle.segment.SegmentCodec;
import dev.millrace.shuffle.segment.SegmentIdentity;
import dev.millrace.shuffle.segment.SegmentSummary;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A segment in padded arrays: pooled pages, and then at most one shorter array of its own.
 *
 * @param openedReader a reader that has decoded ahead, if any
 */
record MemoryRun(
    SegmentIdentity identity,
    SegmentSummary summary,
    List<byte[]> pages,
    int pooledPageCount,
    @Nullable BlockReader openedReader)
    implements SortedRun {
  /** The objects that describe a run. */
  private static final int OBJECT_BYTES = 192;

  static MemoryRun ofArray(SegmentIdentity identity, SegmentSummary summary, byte[] padded) {
    return new MemoryRun(identity, summary, List.of(padded), 0, null);
  }

  MemoryRun withReader(BlockReader reader) {
    return new MemoryRun(identity, summary, pages, pooledPageCount, reader);
  }

  /** Returns the memory that the run takes outside pooled pages while it has no cursor. */
  long getHeapBytes() {
    return OBJECT_BYTES + (pooledPageCount == pages.size() ? 0L : pages.getLast().length);
  }

  void releasePages(TaskMemory memory) {
    pages.subList(0, pooledPageCount).forEach(memory::releasePage);
  }

  @Override
  public BlockReader openReader(SegmentCodec codec) throws IOException {
    if (openedReader != null) {
      return openedReader;
    }
    if (pages.size() == 1) {
      return new BlockReader(codec, identity, pages.getFirst(), 0, (int) summary.length());
    }
    List<ByteArrayInputStream> streams =
        pages.stream()
            .map(page -> new ByteArrayInputStream(page, 0, page.length - TaskMemory.PADDING_BYTES))
            .toList();
    var input = new SequenceInputStream(Collections.enumeration(streams));
    return new BlockReader(codec, identity, input, summary.length());
  }

  @Override
  public long getCursorBytes() {
    return pages.size() == 1 ? summary.getDecodeBytes() : summary.getStreamingBytes();
  }
}
