package dev.millrace.shuffle.merge;

import dev.millrace.format.record.SortedRecords;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.shuffle.memory.TaskMemory;
import dev.millrace.shuffle.scratch.ScratchOutput;
import dev.millrace.shuffle.scratch.ScratchSpace;
import dev.millrace.shuffle.segment.BlockArena;
import dev.millrace.shuffle.segment.BlockReader;
import dev.millrace.shuffle.segment.RecordCursor;
import dev.millrace.shuffle.segment.RecordWriter;
import dev.millrace.shuffle.segment.SegmentCodec;
import dev.millrace.shuffle.segment.SegmentEncoding;
import dev.millrace.shuffle.segment.SegmentIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * An attempt's sorted runs on disk, and their merge in as many passes as memory and descriptors
 * require. Every key in a spill carries its source index, so any runs may be merged in any order.
 */
public final class SpillSet implements AutoCloseable {
  /** The most files that one merge reads. */
  static final int MAX_OPEN_FILES = 256;

  private final TaskMemory memory;
  private final ScratchSpace scratch;
  private final SegmentCodec codec;
  private final List<FileRun> runs = new ArrayList<>();

  public SpillSet(TaskMemory memory, ScratchSpace scratch, SegmentEncoding encoding) {
    this.memory = memory;
    this.scratch = scratch;
    this.codec = new SegmentCodec(encoding.forSpills());
  }

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Writes a spill whose values precede, key by key, those of any greater {@code sourceIndex}. */
  public void spillRecords(SortedRecords records, int sourceIndex) {
    writeSpill(writer -> writer.writeRecords(records, sourceIndex));
  }

  /** Returns the merge of all spills, which is valid until {@link #close}. */
  public MergedRecords mergeAll() {
    return mergeAllWith(List.of());
  }

  MergedRecords mergeAllWith(List<MemoryRun> memoryRuns) {
    while (true) {
      runs.sort(Comparator.comparingLong(FileRun::getLength));
      int fanIn = countMergeableRuns();
      if (fanIn == runs.size()) {
        List<SortedRun> allRuns = new ArrayList<>(memoryRuns);
        allRuns.addAll(runs);
        return openMerge(allRuns);
      }
      // Rewrites the shortest runs, and no more of them than lets every later pass be full.
      int runCount = (runs.size() - 2) % (fanIn - 1) + 2;
      spillRuns(List.copyOf(runs.subList(0, runCount)));
      deleteRuns(runs.subList(0, runCount));
    }
  }

  void addRun(FileRun run) {
    runs.add(run);
  }

  /** Merges {@code sources} into a new spill. */
  void spillRuns(List<? extends SortedRun> sources) {
    writeSpill(openMerge(sources)::copyRecords);
  }

  /** Deletes all files. */
  @Override
  public void close() {
    deleteRuns(runs);
    codec.close();
  }

  /** Returns how many of the first runs one merge can read; at least two, if there are two. */
  private int countMergeableRuns() {
    int maxCount = Math.min(runs.size(), MAX_OPEN_FILES);
    long cursorBytes = 0;
    for (int count = 0; count < maxCount; count++) {
      cursorBytes += runs.get(count).getCursorBytes();
      if (count >= 2 && cursorBytes > memory.getMergeBudgetBytes()) {
        return count;
      }
    }
    return maxCount;
  }

  MergedRecords openMerge(List<? extends SortedRun> sources) {
    List<RecordCursor> cursors = new ArrayList<>(sources.size());
    for (SortedRun source : sources) {
      cursors.add(openCursor(source));
    }
    return new MergedRecords(cursors);
  }

  MemoryRun decodeAhead(MemoryRun run, BlockArena arena) {
    try {
      BlockReader reader = run.openReader(codec);
      reader.decodeAhead(arena);
      return run.withReader(reader);
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
  }

  private RecordCursor openCursor(SortedRun run) {
    try {
      return new RecordCursor(run.openReader(codec));
    } catch (IOException e) {
      throw TaskFailure.forDiskError(e);
    }
  }

  private void writeSpill(Consumer<RecordWriter> producer) {
    Path path = scratch.allocateSpillPath();
    try (var output = ScratchOutput.createFile(scratch, path, memory)) {
      var writer = new RecordWriter(codec, output::write, SegmentIdentity.SPILL);
      producer.accept(writer);
      runs.add(
          new FileRun(scratch, path, SegmentIdentity.SPILL, writer.finishSpill(output::finish)));
    }
  }

  private void deleteRuns(List<FileRun> obsoleteRuns) {
    obsoleteRuns.forEach(FileRun::deleteFile);
    obsoleteRuns.clear();
  }
}
