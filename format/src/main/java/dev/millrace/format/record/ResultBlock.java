package dev.millrace.format.record;

/**
 * Consecutive encoded records of a stage's result, valid until the next block is read.
 *
 * @param offsets record i has its key at offsets[2i], its value at offsets[2i + 1], and ends at
 *     offsets[2i + 2]
 * @param fileOffset where the block starts in its file
 * @param isFold whether the records are the next stage's keys and partial totals
 * @param foldedRowCount how many rows the file's partial totals replace; in blocks without records
 */
@SuppressWarnings("ArrayRecordComponent") // A view of a reader's buffers, never compared.
public record ResultBlock(
    byte[] bytes,
    int[] offsets,
    int recordCount,
    long fileOffset,
    boolean isFold,
    int foldedRowCount) {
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
