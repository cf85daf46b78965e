package dev.millrace.engine.segment;

import dev.millrace.engine.program.SortedRecords;

  /** Adds the records that are read through it to a hasher. */
  public final class HashedRecords extends SortedRecords {
    private final SortedRecords source;
    private final RecordHasher hasher;

public HashedRecords(SortedRecords source, int partition, RecordHasher hasher) {
this.hasher = hasher;
      this.source = source;
      this.partition = partition;
    }

    @Override
    public boolean nextKey() {
      if (!source.nextKey()) {
        return false;
      }
      keyBytes = source.getKeyBytes();
      keyOffset = source.getKeyOffset();
      keyLength = source.getKeyLength();
      hasher.setKey(partition, keyBytes, keyOffset, keyLength);
      return true;
    }

    @Override
    public boolean nextValue() {
      if (!source.nextValue()) {
        return false;
      }
      valueBytes = source.getValueBytes();
      valueOffset = source.getValueOffset();
      valueLength = source.getValueLength();
      hasher.addValue(valueBytes, valueOffset, valueLength);
      return true;
    }
  }
