package dev.millrace.format.record;

import java.util.Arrays;

/**
 * A cursor over distinct keys in ascending order, and over each key's values in emission order.
 * Subclasses assign the fields, so that advancing is the only virtual call.
 */
public abstract class SortedRecords {
  private static final byte[] EMPTY = {};

  protected byte[] keyBytes = EMPTY;
  protected int keyOffset;
  protected int keyLength;
  protected int partition;
  protected byte[] valueBytes = EMPTY;
  protected int valueOffset;
  protected int valueLength;

  /**
   * Advances to the next key, skipping unread values, or returns false at the end. A key has at
   * least one value. Its bytes are valid until the next call of either advancing method.
   */
  public abstract boolean nextKey();

  /**
   * Advances to the current key's next value, or returns false if none remains. Its bytes are valid
   * until the next call of either advancing method.
   */
  public abstract boolean nextValue();

  /** Makes the current key that of {@code source}, without copying its bytes. */
  protected final void shareKey(SortedRecords source) {
    setKeyBytes(source.keyBytes);
    keyOffset = source.keyOffset;
    keyLength = source.keyLength;
  }

  /** Makes the current value that of {@code source}, without copying its bytes. */
  protected final void shareValue(SortedRecords source) {
    setValueBytes(source.valueBytes);
    valueOffset = source.valueOffset;
    valueLength = source.valueLength;
  }

  // Storing a reference costs the collector's write barrier, even if it is unchanged.
  @SuppressWarnings("ReferenceEquality")
  protected final void setKeyBytes(byte[] bytes) {
    if (keyBytes != bytes) {
      keyBytes = bytes;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  protected final void setValueBytes(byte[] bytes) {
    if (valueBytes != bytes) {
      valueBytes = bytes;
    }
  }

  public final byte[] getKeyBytes() {
    return keyBytes;
  }

  public final int getKeyOffset() {
    return keyOffset;
  }

  public final int getKeyLength() {
    return keyLength;
  }

  public final byte[] copyKey() {
    return Arrays.copyOfRange(keyBytes, keyOffset, keyOffset + keyLength);
  }

  /** Returns the current key's partition. Only {@code JobProgram#combine} reads it. */
  public final int getPartition() {
    return partition;
  }

  public final byte[] getValueBytes() {
    return valueBytes;
  }

  public final int getValueOffset() {
    return valueOffset;
  }

  public final int getValueLength() {
    return valueLength;
  }
}
