package dev.millrace.engine.task;

import java.util.List;
import java.util.stream.Stream;

/** The inlining directives of a JVM that runs tasks ({@code journal/data-path-warm-up.md}). */
public final class DataPathJitOptions {
  private DataPathJitOptions() {}

  /**
   * Returns options that keep C2 from compiling the same large callees again for each caller and
   * each job. They run once for a block of records, or are long enough to hide the cost of a call.
   */
  public static List<String> getJvmOptions() {
    return Stream.of(
            "sun.nio.ch.*::*",
            "sun.nio.fs.*::*",
            "javax.crypto.*::*",
            "com.sun.crypto.provider.*::*",
            "dev.millrace.storage.*::*",
            "dev.millrace.engine.input.SplitReader::*",
            "dev.millrace.engine.input.RangeReader::*",
            "dev.millrace.engine.input.LineChunker::*",
            "dev.millrace.engine.scratch.*::*",
            "dev.millrace.engine.segment.*::*Block",
            "dev.millrace.engine.segment.RecordWriter::writeKey",
            "dev.millrace.engine.sort.*::prefetch*",
            "dev.millrace.engine.sort.*::addRecords",
            "dev.millrace.engine.sort.*::addValues",
            "dev.millrace.engine.sort.KeyTable::findEntries",
            "dev.millrace.engine.sort.KeyTable::sampleHash",
            "dev.millrace.engine.sort.PageArena::allocateInNewPage",
            "dev.millrace.engine.sort.RecordBuffer::hashKeys",
            "dev.millrace.engine.sort.RecordBuffer::resolve*",
            "dev.millrace.engine.sort.RecordBuffer::selectRecords",
            "dev.millrace.engine.sort.RecordBuffer::verifyCandidates",
            "dev.millrace.engine.merge.LoserTree::advanceWinner",
            "dev.millrace.engine.merge.LoserTree::buildSubtree",
            "dev.millrace.engine.merge.LoserTree::playTiedMatch",
            "dev.millrace.engine.merge.RunStore::*",
            "dev.millrace.engine.merge.SegmentStore*::*",
            "dev.millrace.engine.segment.BlockReader::*",
            "dev.millrace.engine.segment.ContentHash::hashStripes",
            "dev.millrace.engine.segment.RecordCursor::nextKey",
            "dev.millrace.engine.task.ReduceInput::next*",
            "dev.millrace.engine.codec.ColumnFormatter::appendColumn",
            "dev.millrace.engine.codec.RowBuffer::appendLong",
            "dev.millrace.engine.codec.RowBuffer::appendText",
            "com.dynatrace.hash4j.*::hashBytesToLong")
        .map(pattern -> "-XX:CompileCommand=dontinline," + pattern)
        .toList();
  }
}
