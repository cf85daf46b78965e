package dev.millrace.runtime.task;

import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.memory.TaskMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** A copy of the first records of a partition, which can be read repeatedly. */
final class RecordPrefix {
  private static final int TARGET_RECORD_COUNT = 2_048;
  private static final int MAX_BYTES = 2 << 20;
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  private final long recordCount;
  private final List<byte[]> keys = new ArrayList<>();
  private final List<List<byte[]>> valueLists = new ArrayList<>();
  private long copiedCount;
  private long byteCount;
  private boolean isFull;

  /** Takes 1/64 of {@code recordCount} at most, or up to 1/8 to complete the first key. */
  RecordPrefix(long recordCount) {
    this.recordCount = recordCount;
  }

  boolean isFull() {
    return isFull;
  }

  void addKey(byte[] bytes, int offset, int length) {
    keys.add(Arrays.copyOfRange(bytes, offset, offset + length));
    valueLists.add(new ArrayList<>());
    byteCount += length;
  }

  /** Adds a value to the latest key, or else becomes full. */
  void addValue(byte[] bytes, int offset, int length) {
    long maxCount =
        keys.size() == 1 ? recordCount / 8 : Math.min(recordCount / 64, TARGET_RECORD_COUNT);
    byteCount += ARRAY_OVERHEAD_BYTES + length;
    isFull = copiedCount++ >= maxCount || byteCount > MAX_BYTES;
    if (!isFull) {
      valueLists.getLast().add(Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }

  /**
   * Returns a cursor over the copied groups, except the last, which may be incomplete.
   *
   * @param groupLength gives the length of the prefix that a key shares with its group
   */
  SortedRecords openCompleteGroups(ToIntFunction<byte[]> groupLength, Runnable progressListener) {
    byte[] lastKey = keys.getLast();
    int keyCount = keys.size() - 1;
    while (keyCount > 0) {
      byte[] key = keys.get(keyCount - 1);
      if (!Arrays.equals(
          key, 0, groupLength.applyAsInt(key), lastKey, 0, groupLength.applyAsInt(lastKey))) {
        break;
      }
      keyCount--;
    }
    return new Cursor(keyCount, progressListener);
  }

  private final class Cursor extends SortedRecords {
    private final int keyCount;
    private final Runnable progressListener;
    private int keyIndex = -1;
    private long valueIndex;

    private Cursor(int keyCount, Runnable progressListener) {
      this.progressListener = progressListener;
      this.keyCount = keyCount;
    }

    @Override
    public boolean nextKey() {
      if (keyIndex + 1 == keyCount) {
        return false;
      }
      byte[] key = keys.get(++keyIndex);
      keyBytes = copyPadded(key);
      keyLength = key.length;
      valueIndex = -1;
      return true;
    }

    @Override
    public boolean nextValue() {
      progressListener.run();
      List<byte[]> values = valueLists.get(keyIndex);
      if (++valueIndex < values.size()) {
        byte[] value = values.get((int) valueIndex);
        valueBytes = copyPadded(value);
        valueLength = value.length;
        return true;
      }
      return false;
    }

    private static byte[] copyPadded(byte[] bytes) {
      return Arrays.copyOf(bytes, bytes.length + TaskMemory.PADDING_BYTES);
    }
  }
}
