package dev.millrace.engine.task;

import java.util.ArrayList;
import java.util.List;

/** The compiler options of a JVM that runs tasks ({@code journal/data-path-warm-up.md}). */
public final class DataPathJitOptions {
  /**
   * Methods that run once for a task, a block or a remote call. C2 takes longer to compile them
   * than it could save. It still inlines them into other methods.
   */
  private static final List<String> C1_ONLY_METHODS =
      List.of(
          "java.lang.classfile.*::*",
          "java.lang.constant.*::*",
          "java.util.jar.*::*",
          "java.util.zip.Zip*::*",
          "javax.crypto.*::*",
          "jdk.internal.classfile.*::*",
          "jdk.internal.constant.*::*",
          "jdk.internal.loader.*::*",
          "sun.nio.ch.*::*",
          "sun.nio.fs.*::*",
          "org.apache.hadoop.conf.*::*",
          "org.apache.hadoop.hdfs.*::*",
          "org.apache.hadoop.ipc.*::*",
          "org.apache.hadoop.net.*::*",
          "org.apache.hadoop.shaded.*::*",
          "org.apache.hadoop.thirdparty.*::*",
          "org.apache.parquet.*::*",
          "shaded.parquet.*::*",
          "dev.millrace.engine.format.parquet.ChunkReader::*",
          "dev.millrace.engine.format.parquet.ParquetReader::*",
          "dev.millrace.protocol.*::*",
          "dev.millrace.storage.*::*",
          "dev.millrace.engine.format.text.LineChunker::*",
          "dev.millrace.engine.format.text.RangeReader::*",
          "dev.millrace.engine.input.RangeSequence::*",
          "dev.millrace.engine.javajob.MapLoop*::mapBlock",
          "dev.millrace.engine.javajob.*::run",
          // C2 would compile the job's reduce method a second time, inside this one.
          "dev.millrace.engine.javajob.ReduceLoop*::reduceGroup",
          "dev.millrace.engine.scratch.*::*");

  /**
   * Large methods that C2 would compile again for each caller and each job. They run once for a
   * block of records, or are long enough to hide the cost of a call.
   */
  private static final List<String> NEVER_INLINED_METHODS =
      List.of(
          "sun.nio.ch.*::*",
          "sun.nio.fs.*::*",
          "javax.crypto.*::*",
          "com.sun.crypto.provider.*::*",
          "dev.millrace.storage.*::*",
          "dev.millrace.engine.input.RangeSequence::*",
          "dev.millrace.engine.format.text.RangeReader::*",
          "dev.millrace.engine.format.text.LineChunker::*",
          "dev.millrace.engine.scratch.*::*",
          "dev.millrace.engine.format.parquet.ChunkReader::*",
          "dev.millrace.engine.format.parquet.PageSequence::findEntries",
          "dev.millrace.engine.format.parquet.*::decodeValues",
          "dev.millrace.engine.segment.*::*Block",
          "dev.millrace.engine.segment.RecordWriter::writeKey",
          "dev.millrace.engine.sort.*::prefetch*",
          "dev.millrace.engine.sort.*::addRecords",
          "dev.millrace.engine.sort.*::addValues",
          "dev.millrace.engine.sort.*::sortRange",
          "dev.millrace.engine.sort.KeySorter::resolveTies",
          "dev.millrace.engine.sort.PrefixExtractor::findVaryingBits",
          "dev.millrace.engine.sort.PrefixExtractor::storePrefixes",
          "dev.millrace.engine.sort.RadixSorter::*",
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
          "dev.millrace.engine.merge.SegmentStore::*Segment*",
          "dev.millrace.engine.segment.BlockReader::*Segment",
          "dev.millrace.engine.segment.ContentHash::hashStripes",
          "dev.millrace.engine.segment.RecordCursor::nextKey",
          "dev.millrace.engine.task.ReduceInput::next*",
          "dev.millrace.engine.codec.ColumnFormatter::appendColumn",
          "dev.millrace.engine.codec.RowBuffer::appendLong",
          "dev.millrace.engine.codec.RowBuffer::appendText",
          "dev.millrace.engine.codec.RowBuffer::endRow",
          "dev.millrace.engine.codec.ColumnFormatter::appendLeadingColumns",
          "dev.millrace.engine.codec.ObjectFormatter::appendObject",
          "dev.millrace.engine.codec.Decoder::readDecimal",
          "dev.millrace.engine.codec.Decoder::*String",
          "dev.millrace.engine.codec.Decoder::readBytes",
          "dev.millrace.engine.codec.Encoders::writeEscapedBytes",
          "dev.millrace.engine.javajob.GroupCursor::foldKey",
          "dev.millrace.engine.aggregate.ValueAggregator::encodeResult",
          "dev.millrace.engine.bytecode.PartialSplit::*",
          "dev.millrace.api.internal.Utf8::encode",
          "dev.millrace.api.internal.Bytes::readLastWord",
          "com.dynatrace.hash4j.*::hashBytesToLong");

  /** A method that loops over a batch is compiled once, not first for on-stack replacement. */
  private static final List<String> THRESHOLD_OPTIONS =
      List.of("-XX:Tier4MinInvocationThreshold=150", "-XX:Tier4BackEdgeThreshold=150000");

  private DataPathJitOptions() {}

  public static List<String> getJvmOptions() {
    List<String> options = new ArrayList<>(THRESHOLD_OPTIONS);
    for (String pattern : C1_ONLY_METHODS) {
      // No command excludes a method from C2 alone, but one above its node limit reverts to C1.
      options.add("-XX:CompileCommand=MaxNodeLimit," + pattern + ",1");
    }
    for (String pattern : NEVER_INLINED_METHODS) {
      options.add("-XX:CompileCommand=dontinline," + pattern);
    }
    return options;
  }
}
