package dev.millrace.engine.segment;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.RecordSink;
import dev.millrace.engine.program.SortedRecords;
import dev.millrace.engine.program.TaskFailure;
import dev.millrace.engine.scratch.ScratchOutput;

/** Writes a {@link MapOutputFile} from records that are ordered by partition and key. */
public final class MapOutputWriter implements RecordSink {
  /** Describes a finished file. Only {@code length} depends on the encoding. */
  public record Summary(long digest, ShuffleTotals totals, long length) {}

  private final ScratchOutput output;
  private final int mapIndex;
  private final int partitionCount;
  private final byte[] headerAndIndex;
  private final BlockWriter[] endedSegments;
  private final RecordWriter records;
  private final RecordHasher hasher = new RecordHasher();
  private int currentPartition;

  public MapOutputWriter(
      SegmentCodec codec, ScratchOutput output, int mapIndex, int partitionCount) {
    this.output = output;
    this.mapIndex = mapIndex;
    this.partitionCount = partitionCount;
    headerAndIndex = new byte[Math.toIntExact(MapOutputFile.getDataOffset(partitionCount))];
    output.write(headerAndIndex, 0, headerAndIndex.length);
    recordSegmentOffset(0);
    endedSegments = new BlockWriter[partitionCount];
    records = new RecordWriter(codec, output::write, new SegmentIdentity(mapIndex, 0));
  }

  /** Writes all of {@code source}, which supplies partitions. */
  public void writeRecords(SortedRecords source) {
    while (source.nextKey()) {
      writeKey(
          source.getPartition(),
          source.getKeyBytes(),
          source.getKeyOffset(),
          source.getKeyLength());
      while (source.nextValue()) {
        writeValue(source.getValueBytes(), source.getValueOffset(), source.getValueLength());
      }
    }
  }

  /** Writes a combiner's output, and fails the task if it is out of order. */
  @Override
  public void writeBatch(RecordBatch batch) {
    byte[] bytes = batch.getBytes();
    for (int index = 0; index < batch.getRecordCount(); index++) {
      int partition = batch.getPartition(index);
      int keyOffset = batch.getKeyOffset(index);
      int keyLength = batch.getKeyLength(index);
      int comparison =
          partition == currentPartition
              ? records.compareWithLatestKey(bytes, keyOffset, keyLength)
              : partition - currentPartition;
      if (comparison < 0) {
        throw new TaskFailure(
            TaskFailure.Kind.USER_CODE,
            "The combiner's output is not in the order of its input; it must not change keys");
      }
      if (comparison > 0) {
        writeKey(partition, bytes, keyOffset, keyLength);
      }
      writeValue(bytes, batch.getValueOffset(index), batch.getValueLength(index));
    }
  }

  /** Completes and closes the file. */
  public Summary finish() {
    advanceToPartition(partitionCount - 1);
    endedSegments[currentPartition] = records.endSegment();
    recordSegmentOffset(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      long end = ByteArrays.getLong(headerAndIndex, getIndexOffset(partition + 1));
      endedSegments[partition].writeTrailer(
          hasher.getDigest(),
          (bytes, offset, length) -> output.overwriteBytes(end - length, bytes, offset, length));
    }
    ByteArrays.setInt(headerAndIndex, 0, MapOutputFile.MAGIC);
    ByteArrays.setInt(headerAndIndex, Integer.BYTES, partitionCount);
    output.overwriteBytes(0, headerAndIndex, 0, headerAndIndex.length);
    return new Summary(hasher.getDigest(), hasher.getTotals(), output.finish());
  }

  private void writeKey(int partition, byte[] key, int offset, int length) {
    if (partition != currentPartition) {
      advanceToPartition(partition);
    }
    hasher.setKey(partition, key, offset, length);
    records.writeKey(key, offset, length, mapIndex);
  }

  private void writeValue(byte[] value, int offset, int length) {
    hasher.addValue(value, offset, length);
    records.writeValue(value, offset, length);
  }

  private void advanceToPartition(int partition) {
    if (partition < currentPartition || partition >= partitionCount) {
      throw new IllegalArgumentException(
          "partition "
              + partition
              + " is not in ["
              + currentPartition
              + ", "
              + partitionCount
              + ")");
    }
    while (currentPartition < partition) {
      endedSegments[currentPartition] = records.endSegment();
      currentPartition++;
      recordSegmentOffset(currentPartition);
      records.startSegment(new SegmentIdentity(mapIndex, currentPartition));
    }
  }

  private void recordSegmentOffset(int partition) {
    ByteArrays.setLong(headerAndIndex, getIndexOffset(partition), output.getLength());
  }

  private static int getIndexOffset(int partition) {
    return MapOutputFile.HEADER_BYTES + partition * Long.BYTES;
  }
}
