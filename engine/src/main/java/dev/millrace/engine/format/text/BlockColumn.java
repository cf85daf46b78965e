package dev.millrace.engine.format.text;

import dev.millrace.engine.table.Column;
import java.util.List;

/** The column of a text file's records, whose rows are the lines of one block at a time. */
abstract class BlockColumn extends Column {
  BlockColumn(List<? extends Column> children) {
    super("record", children);
  }

  abstract void startBlock(LineBlock block);

  @Override
  public final boolean isNull(int row) {
    return false;
  }
}
