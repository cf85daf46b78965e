package dev.millrace.cli.sequential;

import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** The first {@code rowCount} selected rows of a batch. */
record BatchPrefix(RowBatch batch, int rowCount) implements RowBatch {
  @Override
  public int getRowCount() {
    return batch.getSelectedRows() == null ? rowCount : batch.getRowCount();
  }

  @Override
  public int @Nullable [] getSelectedRows() {
    return batch.getSelectedRows();
  }

  @Override
  public int getSelectedCount() {
    return rowCount;
  }

  @Override
  public BatchColumn getRecordColumn() {
    return batch.getRecordColumn();
  }

  @Override
  public String getUri() {
    return batch.getUri();
  }

  @Override
  public long getOffset(int row) {
    return batch.getOffset(row);
  }

  @Override
  public byte[] formatRecord(int row) {
    return batch.formatRecord(row);
  }

  @Override
  public boolean isBlank(int row) {
    return batch.isBlank(row);
  }
}
