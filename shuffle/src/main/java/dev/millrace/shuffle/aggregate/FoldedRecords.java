package dev.millrace.shuffle.aggregate;

import dev.millrace.format.record.Aggregates;
import dev.millrace.format.record.ByteArrays;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.SortedRecords;

/**
 * Presents one value for each key, in a padded array. Its bytes do not depend on how the key's
 * values were ordered or folded before.
 */
public final class FoldedRecords extends SortedRecords {
  private final SortedRecords source;
  private final ValueAggregator aggregator;
  private final RecordBatch firstValue = new RecordBatch(1, 0);
  private boolean hasValue;

  private FoldedRecords(SortedRecords source, Aggregates aggregates) {
    this.source = source;
    this.aggregator = ValueFolder.create(aggregates);
  }

  /** Folds {@code source}, whose values are in padded arrays, unless there are no aggregates. */
  public static SortedRecords wrap(SortedRecords source, Aggregates aggregates) {
    return aggregates.isEmpty() ? source : new FoldedRecords(source, aggregates);
  }

  @Override
  public boolean nextKey() {
    hasValue = source.nextKey();
    if (hasValue) {
      shareKey(source);
      partition = source.getPartition();
    }
    return hasValue;
  }

  @Override
  public boolean nextValue() {
    if (!hasValue || !source.nextValue()) {
      return false;
    }
    hasValue = false;
    valueLength = source.getValueLength();
    valueBytes = firstValue.reserveBytes(valueLength);
    ByteArrays.copyPadded(
        source.getValueBytes(), source.getValueOffset(), valueBytes, 0, valueLength);
    if (source.nextValue()) {
      aggregator.addValue(valueBytes, 0, valueLength);
      do {
        aggregator.addValue(
            source.getValueBytes(), source.getValueOffset(), source.getValueLength());
      } while (source.nextValue());
      valueLength = aggregator.finishValue();
      valueBytes = aggregator.getValueBytes();
    }
    return true;
  }
}
