package dev.millrace.engine.task;

import dev.millrace.engine.aggregate.LaneAggregator;
import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.merge.SegmentStore;
import dev.millrace.engine.merge.SpillSet;
import dev.millrace.engine.program.Aggregates;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.scratch.ScratchSpace;
import dev.millrace.engine.segment.HashedRecords;
import dev.millrace.engine.segment.RecordHasher;
import dev.millrace.engine.segment.SegmentCodec;
import dev.millrace.engine.segment.ShuffleTotals;
import dev.millrace.engine.sort.RecordCollector;

/**
 * Folds a reducer's segments in a hash table as they arrive, and replaces them by one sorted run.
 * Unlike a merge, that overlaps the fetch, and its cost does not grow with the number of maps. It
 * may stop after any segment, because the rest are merged with that run. See {@code
 * journal/reducer-hash-aggregation.md}.
 */
final class SegmentAggregator {
  /** Merging the segments of fewer maps is faster than sorting their keys again. */
  private static final int MIN_MAP_COUNT = 32;

  /** This many segments are folded before the share of repeated keys is tested. */
  private static final int SAMPLE_SEGMENT_COUNT = 8;

  /** A larger table misses the processor's caches, which a merge does not. */
  private static final int MAX_KEY_COUNT = 512 << 10;

  private final TaskDefinition definition;
  private final TaskResources resources;
  private final TaskContext context;
  private final Aggregates aggregates;
  private final LaneAggregator lanes;
  private final RecordHasher consumed = new RecordHasher();
  private volatile long eliminatedRecordCount;

  SegmentAggregator(TaskDefinition definition, TaskResources resources, TaskContext context) {
    this.definition = definition;
    this.resources = resources;
    this.context = context;
    aggregates = definition.program().getAggregates();
    lanes = new LaneAggregator(aggregates);
  }

  /** Returns by how many records folding has shortened the partition. Any thread may call it. */
  long getEliminatedRecordCount() {
    return eliminatedRecordCount;
  }

  /** Returns the totals of the records that it removed, minus those of the run that it added. */
  ShuffleTotals foldSegments(SegmentStore segments) {
    if (lanes.getLaneCount() == 0 || segments.getMapCount() < MIN_MAP_COUNT) {
      return ShuffleTotals.ZERO;
    }
    var batch = new RecordBatch(context.getPartitionCount(), lanes.getLaneCount());
    var produced = new RecordHasher();
    try (var codec = new SegmentCodec(definition.encoding().forSpills());
        var table = new RecordCollector(context, resources.memory(), segments.createSpillSet(), aggregates)) {
      int segmentCount = 0;
      while (shouldContinue(table, segmentCount, segments.getMapCount())
          && segments.tryConsumeSegment(
              context, codec, records -> foldRecords(records, batch, table))) {
        segmentCount++;
        eliminatedRecordCount = consumed.getRecordCount() - table.getEntryCount();
        context.reportProgress();
      }
      if (consumed.getRecordCount() > 0) {
        int partition = context.getTaskIndex();
        segments.addRecords(partition, new HashedRecords(table.sortRecords(), partition, produced));
      }
    }
    eliminatedRecordCount = consumed.getRecordCount() - produced.getRecordCount();
    return consumed.getTotals().subtract(produced.getTotals());
  }

  /**
   * Among uniform keys, the share of repeated records grows in proportion to the segments read. If
   * it stays below their share of all segments, a key has fewer than two records in the end.
   */
  private boolean shouldContinue(RecordCollector table, int segmentCount, int mapCount) {
    double minRepeatedShare =
        segmentCount < SAMPLE_SEGMENT_COUNT ? 0 : Math.min(0.5, (double) segmentCount / mapCount);
    return table.isFoldingInMemory()
        && table.getEntryCount() < MAX_KEY_COUNT
        && resources.memory().getReservedBytes() < resources.memory().getBudgetBytes() / 3
        && (double) eliminatedRecordCount >= minRepeatedShare * (double) consumed.getRecordCount();
  }

  private void foldRecords(SortedRecords records, RecordBatch batch, RecordCollector table) {
    while (fillBatch(records, batch)) {
      batch.flushTo(table);
    }
  }

  /** Returns whether the batch has any record. A stored key stays valid while values are read. */
  private boolean fillBatch(SortedRecords records, RecordBatch batch) {
    int partition = context.getTaskIndex();
    while (!batch.isFull() && records.nextKey()) {
      consumed.setKey(
          partition, records.getKeyBytes(), records.getKeyOffset(), records.getKeyLength());
      while (records.nextValue()) {
        addRecord(records, batch);
        batch.setLastPartition(partition);
      }
    }
    return batch.getRecordCount() > 0;
  }

  private void addRecord(SortedRecords records, RecordBatch batch) {
    byte[] key = records.getKeyBytes();
    int keyLength = records.getKeyLength();
    byte[] value = records.getValueBytes();
    int valueOffset = records.getValueOffset();
    int valueLength = records.getValueLength();
    consumed.addValue(value, valueOffset, valueLength);
    int firstLane = batch.getRecordCount() * lanes.getLaneCount();
    if (lanes.tryDecodeValue(value, valueOffset, valueLength, batch.reserveLanes(), firstLane)) {
      int start = batch.getByteCount();
      byte[] target = batch.reserveBytes((long) start + keyLength);
      ByteArrays.copyPadded(key, records.getKeyOffset(), target, start, keyLength);
      batch.commitRecord(start + keyLength, start + keyLength);
    } else {
      batch.markEncodedValue();
      batch.addRecord(key, records.getKeyOffset(), keyLength, value, valueOffset, valueLength);
    }
  }
}
