package dev.millrace.format.record;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cache-sized run of encoded records. Batching keeps the data path's loops out of the code that
 * the JIT compiles for each job, and lets a program discard what a bad record emitted.
 *
 * <p>Keys and values lie back to back in {@link #getBytes}, which extends at least {@link
 * #PADDING_BYTES} past the last one. In a batch with lanes, an aggregated value that has a
 * fixed-width form ({@link Aggregates.ColumnType}) is in {@link #getLanes} instead, and has no
 * bytes.
 */
public final class RecordBatch {
  public static final int PADDING_BYTES = 64;

  /** The most bytes that a batch, and therefore one record, can hold. */
  public static final int MAX_BYTES = 1 << 30;

  private static final int TARGET_RECORD_COUNT = 256;
  private static final int TARGET_BYTES = 16 << 10;
  private static final int INITIAL_BYTES = 2 * TARGET_BYTES;
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private final int partitionCount;
  private final int laneCount;
  private byte[] bytes = new byte[INITIAL_BYTES];

  private int[] offsets = new int[2 * TARGET_RECORD_COUNT + 1];

  private int[] partitions = new int[TARGET_RECORD_COUNT];
  private long[] lanes;
  private boolean hasExplicitPartitions;
  private @Nullable RangePartitioner keyRanges;
  private int recordCount;
  private int firstEncodedIndex = Integer.MAX_VALUE;

  public RecordBatch(int partitionCount, int laneCount) {
    this.partitionCount = partitionCount;
    this.laneCount = laneCount;
    this.lanes = new long[TARGET_RECORD_COUNT * laneCount];
  }

  /** Returns the number of records: usually a few hundred, but without an upper bound. */
  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the total length of all keys and values in {@link #getBytes}. */
  public int getByteCount() {
    return offsets[2 * recordCount];
  }

  public byte[] getBytes() {
    return bytes;
  }

  /**
   * Record i has its key at offsets[2i], its value at offsets[2i + 1] and ends at offsets[2i + 2].
   */
  public int[] getOffsets() {
    return offsets;
  }

  public int getKeyOffset(int index) {
    return offsets[2 * index];
  }

  public int getKeyLength(int index) {
    return offsets[2 * index + 1] - offsets[2 * index];
  }

  public int getValueOffset(int index) {
    return offsets[2 * index + 1];
  }

  public int getValueLength(int index) {
    return offsets[2 * index + 2] - offsets[2 * index + 1];
  }

  /** Returns the fixed-width values: lane c of record i is at {@code i * laneCount + c}. */
  public long[] getLanes() {
    return lanes;
  }

  /** Returns a record's partition. It may hash the key, so an aggregator asks for new keys only. */
  public int getPartition(int index) {
    if (keyRanges != null) {
      return keyRanges.getPartition(bytes, getKeyOffset(index), getKeyLength(index));
    }
    return hasExplicitPartitions
        ? partitions[index]
        : PartitionHash.getPartition(
            bytes, getKeyOffset(index), getKeyLength(index), partitionCount);
  }

  public byte[] copyKey(int index) {
    return Arrays.copyOfRange(bytes, offsets[2 * index], offsets[2 * index + 1]);
  }

  public byte[] copyValue(int index) {
    return Arrays.copyOfRange(bytes, offsets[2 * index + 1], offsets[2 * index + 2]);
  }

  /** Returns whether {@link #markEncodedValue} applies to some record. */
  public boolean hasEncodedValues() {
    return firstEncodedIndex < recordCount;
  }

  /** In a batch with lanes, declares that the next record's value is encoded instead. */
  public void markEncodedValue() {
    firstEncodedIndex = Math.min(firstEncodedIndex, recordCount);
  }

  /** Appends a copy of an encoded record. */
  public void addRecord(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    int start = getByteCount();
    byte[] target = reserveBytes((long) start + keyLength + valueLength);
    System.arraycopy(key, keyOffset, target, start, keyLength);
    System.arraycopy(value, valueOffset, target, start + keyLength, valueLength);
    commitRecord(start + keyLength, start + keyLength + valueLength);
  }

  /** Returns {@link #getBytes}, grown if necessary to hold {@code end} bytes and the padding. */
  public byte[] reserveBytes(long end) {
    if (end > bytes.length - PADDING_BYTES) {
      growBytes(end);
    }
    return bytes;
  }

  /** Returns {@link #getLanes}, grown if necessary to hold one more record. */
  public long[] reserveLanes() {
    if (recordCount == partitions.length) {
      growRecords();
    }
    return lanes;
  }

  /** Appends the record that was encoded in place at {@link #getByteCount}; returns its index. */
  public int commitRecord(int keyEnd, int valueEnd) {
    int index = recordCount;
    if (index == partitions.length) {
      growRecords();
    }
    offsets[2 * index + 1] = keyEnd;
    offsets[2 * index + 2] = valueEnd;
    recordCount = index + 1;
    return index;
  }

  /** Overrides the last record's partition. A program calls this for every record or for none. */
  public void setLastPartition(int partition) {
    hasExplicitPartitions = true;
    partitions[recordCount - 1] = partition;
  }

  /** Returns whether the program chooses the partitions, instead of the hash of each whole key. */
  public boolean hasExplicitPartitions() {
    return hasExplicitPartitions;
  }

  /** Makes {@code ranges} decide the partition of every record. */
  void setKeyRanges(RangePartitioner ranges) {
    keyRanges = ranges;
  }

  /** Discards all records after the first {@code retainedCount}. */
  public void truncate(int retainedCount) {
    recordCount = retainedCount;
    if (firstEncodedIndex >= retainedCount) {
      firstEncodedIndex = Integer.MAX_VALUE;
    }
  }

  /** Returns whether the batch should be flushed. A full batch still accepts records. */
  public boolean isFull() {
    return recordCount >= TARGET_RECORD_COUNT || getByteCount() >= TARGET_BYTES;
  }

  /** Returns whether the batch should be flushed even in the middle of an input record. */
  public boolean isOverfull() {
    return recordCount >= 4 * TARGET_RECORD_COUNT || getByteCount() >= 4 * TARGET_BYTES;
  }

  /** Passes the records, if there are any, to {@code sink} and empties the batch. */
  public void flushTo(RecordSink sink) {
    if (recordCount > 0) {
      sink.writeBatch(this);
      truncate(0);
    }
    if (bytes.length > MAX_RETAINED_BYTES) {
      bytes = new byte[INITIAL_BYTES];
    }
  }

  private void growBytes(long end) {
    if (end > MAX_BYTES) {
      throw new TaskFailure(
          TaskFailure.Kind.MEMORY_LIMIT,
          "emitted records need " + end + " bytes at once; the limit is " + MAX_BYTES);
    }
    bytes = Arrays.copyOf(bytes, (int) Math.min(MAX_BYTES, end + end / 8) + INITIAL_BYTES);
  }

  private void growRecords() {
    int capacity = 2 * partitions.length;
    offsets = Arrays.copyOf(offsets, 2 * capacity + 1);
    lanes = Arrays.copyOf(lanes, Math.multiplyExact(capacity, laneCount));
    partitions = Arrays.copyOf(partitions, capacity);
  }
}
