package dev.millrace.engine.sort;

import dev.millrace.engine.memory.ByteArrays;
import dev.millrace.engine.memory.TaskMemory;
import dev.millrace.engine.program.PartialSums;
import dev.millrace.engine.program.RecordBatch;

/**
 * Keeps a sum job's 64-bit partial sums in the key entries. An addition that would overflow starts
 * another entry for the key, and a key's entries are added in 128 bits after the sort.
 */
final class SumAccumulator implements ValueAccumulator {
  private final int sumWidth;

  SumAccumulator(int sumWidth) {
    this.sumWidth = sumWidth;
  }

  static byte[] createValueBuffer(int sumWidth) {
    return new byte[sumWidth * PartialSums.MAX_COMPONENT_BYTES + TaskMemory.PADDING_BYTES];
  }

  @Override
  public int getPayloadBytes() {
    return sumWidth * Long.BYTES;
  }

  @Override
  public boolean reserveValue(RecordBatch batch, int recordIndex) {
    return true;
  }

  @Override
  public void startEntry(
      int entryIndex, byte[] page, int offset, RecordBatch batch, int recordIndex) {
    long[] addends = batch.getSums();
    for (int component = 0; component < sumWidth; component++) {
      ByteArrays.setLong(
          page, offset + component * Long.BYTES, addends[recordIndex * sumWidth + component]);
    }
  }

  @Override
  public boolean tryAddValue(byte[] page, int offset, RecordBatch batch, int recordIndex) {
    long[] addends = batch.getSums();
    int firstAddend = recordIndex * sumWidth;
    long overflow = 0;
    for (int component = 0; component < sumWidth; component++) {
      long previous = ByteArrays.getLong(page, offset + component * Long.BYTES);
      long addend = addends[firstAddend + component];
      long sum = previous + addend;
      overflow |= (previous ^ sum) & (addend ^ sum);
      ByteArrays.setLong(page, offset + component * Long.BYTES, sum);
    }
    if (overflow >= 0) {
      return true;
    }
    for (int component = 0; component < sumWidth; component++) {
      long sum = ByteArrays.getLong(page, offset + component * Long.BYTES);
      ByteArrays.setLong(
          page, offset + component * Long.BYTES, sum - addends[firstAddend + component]);
    }
    return false;
  }

  @Override
  public BufferedRecords openRecords(KeyEntries entries, int[] order) {
    return new SumRecords(entries, order);
  }

  @Override
  public void clear() {}

  /** Presents one value for each key. */
  private final class SumRecords extends BufferedRecords {
    private boolean hasValue;

    SumRecords(KeyEntries entries, int[] order) {
      super(entries, order);
      valueBytes = createValueBuffer(sumWidth);
    }

    @Override
    public boolean nextKey() {
      hasValue = nextGroup();
      return hasValue;
    }

    @Override
    public boolean nextValue() {
      if (!hasValue) {
        return false;
      }
      hasValue = false;
      int length = 0;
      for (int component = 0; component < sumWidth; component++) {
        int distance = keyLength + component * Long.BYTES;
        long low = ByteArrays.getLong(keyBytes, keyOffset + distance);
        long high = low >> 63;
        for (int position = groupStart + 1; position < groupEnd; position++) {
          int address = entries.getAddress(getEntryIndex(position));
          int offset = PageArena.getOffset(address) + KeyEntries.SORT_KEY_OFFSET + distance;
          long addend = ByteArrays.getLong(entries.arena.getPage(address), offset);
          low += addend;
          high += (addend >> 63) + (Long.compareUnsigned(low, addend) < 0 ? 1 : 0);
        }
        length = PartialSums.writeComponent(valueBytes, length, low, high);
      }
      valueLength = length;
      return true;
    }
  }
}
