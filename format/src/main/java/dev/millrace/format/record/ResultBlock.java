package dev.millrace.format.record;

/**
 * Consecutive encoded records of a stage's result, valid until the next block is read.
 *
 * @param offsets record i has its key at offsets[2i], its value at offsets[2i + 1], and ends at
 *     offsets[2i + 2]
 * @param fileOffset where the block starts in its file
 */
@SuppressWarnings("ArrayRecordComponent") // A view of a reader's buffers, never compared.
public record ResultBlock(byte[] bytes, int[] offsets, int recordCount, long fileOffset) {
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
}
