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
  private final byte[] zeros;

  SumAccumulator(int sumWidth) {
    this.sumWidth = sumWidth;
    this.zeros = createValueBuffer(sumWidth);
  }

  static byte[] createValueBuffer(int sumWidth) {
    return new byte[sumWidth * PartialSums.MAX_COMPONENT_BYTES + TaskMemory.PADDING_BYTES];
  }

  @Override
  public int getPayloadBytes() {
    return sumWidth * Long.BYTES;
  }

  @Override
  public void startEntry(int entryIndex, byte[] page, int offset) {
    // A page is padded, and the bytes after its latest entry are unused.
    ByteArrays.copyPadded(zeros, 0, page, offset, getPayloadBytes());
  }

  @Override
  public int addValues(
      PageArena keys, int[] addresses, RecordBatch batch, int start, int firstIndex, int count) {
    long[] addends = batch.getSums();
    for (int index = firstIndex; index < count; index++) {
      int address = addresses[index];
      int offset = KeyEntries.getPayloadOffset(address, batch.getKeyLength(start + index));
      if (!tryAddValue(keys.getPage(address), offset, addends, (start + index) * sumWidth)) {
        return index;
      }
    }
    return count;
  }

  private boolean tryAddValue(byte[] page, int offset, long[] addends, int firstAddend) {
    // Entering a loop costs more than adding a few components.
    long overflow = addComponent(page, offset, addends[firstAddend]);
    if (sumWidth > 1) {
      overflow |= addComponent(page, offset + Long.BYTES, addends[firstAddend + 1]);
    }
    if (sumWidth > 2) {
      overflow |= addComponent(page, offset + 2 * Long.BYTES, addends[firstAddend + 2]);
    }
    for (int component = 3; component < sumWidth; component++) {
      overflow |=
          addComponent(page, offset + component * Long.BYTES, addends[firstAddend + component]);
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

  /** Returns a negative number if the sum has wrapped around. */
  private static long addComponent(byte[] page, int offset, long addend) {
    long previous = ByteArrays.getLong(page, offset);
    long sum = previous + addend;
    ByteArrays.setLong(page, offset, sum);
    return (previous ^ sum) & (addend ^ sum);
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
