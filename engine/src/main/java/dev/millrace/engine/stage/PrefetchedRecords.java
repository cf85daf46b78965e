package dev.millrace.engine.stage;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.merge.MergedRecords;
import dev.millrace.engine.program.SortedRecords;

/**
 * Reads, decodes and merges on another thread, a few batches ahead. That ends at the first very
 * long key or value, so that no more of those are in memory than without prefetching.
 */
public final class PrefetchedRecords extends SortedRecords implements AutoCloseable {
  private static final int BATCH_BYTES = 192 << 10;
  private static final int MAX_FIELD_BYTES = 32 << 10;
  private static final int BATCH_COUNT = 4;
  private static final int KEY_FLAG = 1;

  /** What follows the fields of a batch. */
  private enum Remainder {
    NEXT_BATCH,
    NOTHING,
    /** The source's current key, and then the rest of the source. */
    CURRENT_KEY,
    CURRENT_VALUE,
    SOURCE
  }

  /** Fields, each after an int that holds its length and the key flag. */
  private static final class Batch {
    final byte[] bytes = new byte[BATCH_BYTES + MAX_FIELD_BYTES + 2 * TaskMemory.PADDING_BYTES];
    int length;
    Remainder remainder = Remainder.NEXT_BATCH;
  }

  private final MergedRecords source;
  private final BackgroundStage<Batch> stage = new BackgroundStage<>("merger", this::fillBatch);
  private final byte[] key = new byte[MAX_FIELD_BYTES + TaskMemory.PADDING_BYTES];
  private Batch batch = new Batch();
  private int position;

  /** Belongs to the other thread. */
  private Remainder sourceRemainder = Remainder.NEXT_BATCH;

  /** Continues within the current key of {@code source}, which the caller no longer advances. */
  public PrefetchedRecords(MergedRecords source) {
    this.source = source;
    keyLength = source.getKeyLength();
    keyBytes = source.getKeyBytes().clone();
    for (int count = 1; count < BATCH_COUNT; count++) {
      stage.submitBuffer(new Batch());
    }
  }

  @Override
  public boolean nextKey() {
    while (nextValue()) {}
    if (position < batch.length) {
      keyLength = ByteArrays.getInt(batch.bytes, position) >>> 1;
      keyBytes = key;
      ByteArrays.copyPadded(batch.bytes, position + Integer.BYTES, key, 0, keyLength);
      position += Integer.BYTES + keyLength;
      return true;
    }
    return tryUseSource(
        batch.remainder == Remainder.CURRENT_KEY
            || (batch.remainder == Remainder.SOURCE && source.nextKey()));
  }

  /** The key stays valid, as in the source. */
  @Override
  public boolean nextValue() {
    if (position == batch.length && !tryLoadBatch()) {
      return tryUseSource(
          batch.remainder == Remainder.CURRENT_VALUE
              || (batch.remainder == Remainder.SOURCE && source.nextValue()));
    }
    int header = ByteArrays.getInt(batch.bytes, position);
    if ((header & KEY_FLAG) != 0) {
      return false;
    }
    valueBytes = batch.bytes;
    valueOffset = position + Integer.BYTES;
    valueLength = header >>> 1;
    position = valueOffset + valueLength;
    return true;
  }

  @Override
  public void close() {
    stage.close();
  }

  private boolean tryLoadBatch() {
    while (position == batch.length && batch.remainder == Remainder.NEXT_BATCH) {
      Batch consumed = batch;
      batch = stage.takeBuffer();
      position = 0;
      stage.submitBuffer(consumed);
    }
    return position < batch.length;
  }

  private boolean tryUseSource(boolean hasField) {
    if (hasField) {
      batch.remainder = Remainder.SOURCE;
      keyBytes = source.getKeyBytes();
      keyLength = source.getKeyLength();
      valueBytes = source.getValueBytes();
      valueOffset = source.getValueOffset();
      valueLength = source.getValueLength();
    }
    return hasField;
  }

  private void fillBatch(Batch target) {
    int length = 0;
    Remainder remainder = sourceRemainder;
    while (remainder == Remainder.NEXT_BATCH && length < BATCH_BYTES) {
      boolean isValue = source.nextValue();
      if (!isValue && !source.nextKey()) {
        remainder = Remainder.NOTHING;
        break;
      }
      int fieldLength = isValue ? source.getValueLength() : source.getKeyLength();
      if (fieldLength > MAX_FIELD_BYTES) {
        remainder = isValue ? Remainder.CURRENT_VALUE : Remainder.CURRENT_KEY;
        break;
      }
      ByteArrays.setInt(target.bytes, length, fieldLength << 1 | (isValue ? 0 : KEY_FLAG));
      ByteArrays.copyPadded(
          isValue ? source.getValueBytes() : source.getKeyBytes(),
          isValue ? source.getValueOffset() : 0,
          target.bytes,
          length + Integer.BYTES,
          fieldLength);
      length += Integer.BYTES + fieldLength;
    }
    target.length = length;
    target.remainder = remainder;
    sourceRemainder = remainder;
  }
}
