package dev.millrace.shuffle.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.millrace.format.record.TaskContext;
import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.scratch.ScratchSpace;
import dev.millrace.shuffle.segment.PartitionRange;
import dev.millrace.shuffle.segment.SegmentEncoding;
import dev.millrace.shuffle.segment.SegmentIdentity;
import dev.millrace.shuffle.segment.SegmentSummary;
import dev.millrace.shuffle.segment.ShuffleTotals;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedRunStoreTest {
  /** The reducer can end between a transfer's {@code enqueueRun} and its {@code addFullBatch}. */
  @Test
  void addFullBatchSucceedsAfterCloseHasEmptiedTheQueue(@TempDir Path directory) {
    var memory = new TaskMemory(1 << 20);
    var scratch = new ScratchSpace(new TaskContext(0, 1, directory), Long.MAX_VALUE);
    var runs =
        new SharedRunStore(memory, scratch, SegmentEncoding.LOOPBACK, new PartitionRange(0, 1));
    List<byte[]> pages = runs.acquirePages(memory.getPageBytes(), false);
    var summary = new SegmentSummary(memory.getPageBytes(), 1, 0, ShuffleTotals.ZERO, 0, 0);
    runs.enqueueRun(new MemoryRun(new SegmentIdentity(0, 0), summary, pages, pages.size(), null));

    runs.close();

    assertThatNoException().isThrownBy(runs::addFullBatch);
    assertThat(memory.getReservedBytes()).isZero();
  }

  @Test
  void reservesTheCursorsOfShortCompressedRunsAsTheyArrive(@TempDir Path directory) {
    var memory = new TaskMemory(24 << 20);
    var scratch = new ScratchSpace(new TaskContext(0, 1, directory), Long.MAX_VALUE);
    int blockBytes = 32 << 10;
    int runCount = 400;
    var summary = new SegmentSummary(100, 40_000, 0, ShuffleTotals.ZERO, 0, blockBytes);
    try (var runs =
        new SharedRunStore(memory, scratch, SegmentEncoding.LOOPBACK, new PartitionRange(0, 1))) {
      for (int mapIndex = 0; mapIndex < runCount; mapIndex++) {
        runs.enqueueRun(
            MemoryRun.ofArray(
                new SegmentIdentity(mapIndex, 0),
                summary,
                new byte[100 + TaskMemory.PADDING_BYTES]));
        runs.addFullBatch();
      }

      assertThat(memory.getReservedBytes() + memory.getMergeBudgetBytes())
          .isGreaterThanOrEqualTo((long) runCount * blockBytes);
    }
  }
}
