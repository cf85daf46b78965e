package dev.millrace.shuffle.merge;

import dev.millrace.format.record.SortedRecords;
import dev.millrace.shuffle.segment.RecordCursor;
import dev.millrace.shuffle.segment.RecordWriter;
import java.util.List;

/**
 * Merges cursors by key, and each key's values by source index, whatever the order of the cursors.
 * The key is also valid after each successful {@link #nextValue}.
 */
public final class MergedRecords extends SortedRecords {
  private final LoserTree tree;

  /** Whether the tree's winner has the current key, as opposed to the next one. */
  private boolean isWithinKey;

  MergedRecords(List<RecordCursor> cursors) {
    tree = new LoserTree(cursors.toArray(RecordCursor[]::new));
  }

  /** Returns the tree, for a caller that reads all records from it instead. */
  public LoserTree getTree() {
    return tree;
  }

  /** Writes all records with their source indexes, instead of presenting them. */
  void copyRecords(RecordWriter writer) {
    for (; !tree.isExhausted(); tree.advanceWinner()) {
      RecordCursor cursor = tree.getWinner();
      writer.writeKey(cursor.getKeyBytes(), 0, cursor.getKeyLength(), cursor.getSourceIndex());
      while (cursor.nextValue()) {
        writer.writeValue(cursor.getValueBytes(), cursor.getValueOffset(), cursor.getValueLength());
      }
    }
  }

  @Override
  public boolean nextKey() {
    while (isWithinKey) {
      nextValue();
    }
    if (tree.isExhausted()) {
      return false;
    }
    keyBytes = tree.getWinner().getKeyBytes();
    keyLength = tree.getWinner().getKeyLength();
    isWithinKey = true;
    return true;
  }

  @Override
  public boolean nextValue() {
    while (isWithinKey) {
      RecordCursor cursor = tree.getWinner();
      if (cursor.nextValue()) {
        keyBytes = cursor.getKeyBytes();
        valueBytes = cursor.getValueBytes();
        valueOffset = cursor.getValueOffset();
        valueLength = cursor.getValueLength();
        return true;
      }
      isWithinKey = tree.advanceWinner();
    }
    return false;
  }
}
