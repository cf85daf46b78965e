package dev.millrace.engine.sort;

import dev.millrace.engine.program.PartialSums;
import dev.millrace.engine.program.SortedRecords;
import java.util.Arrays;

/** Adds up each key's partial sums, so that a map's output does not depend on its spills. */
final class SummedRecords extends SortedRecords {
  private final SortedRecords source;
  private final long[] totals;

  SummedRecords(SortedRecords source, int sumWidth) {
    this.source = source;
    totals = new long[2 * sumWidth];
    valueBytes = SumAccumulator.createValueBuffer(sumWidth);
  }

  @Override
  public boolean nextKey() {
    if (!source.nextKey()) {
      return false;
    }
    keyBytes = source.getKeyBytes();
    keyOffset = source.getKeyOffset();
    keyLength = source.getKeyLength();
    return true;
  }

  @Override
  public boolean nextValue() {
    if (!source.nextValue()) {
      return false;
    }
    Arrays.fill(totals, 0);
    do {
      PartialSums.addValue(source.getValueBytes(), source.getValueOffset(), totals);
    } while (source.nextValue());
    valueLength = 0;
    for (int index = 0; index < totals.length; index += 2) {
      valueLength =
          PartialSums.writeComponent(valueBytes, valueLength, totals[index], totals[index + 1]);
    }
    return true;
  }
}
