package dev.millrace.format.filter;

import dev.millrace.format.encoding.DataType;
import dev.millrace.format.vector.BatchColumn;
import dev.millrace.format.vector.Field;
import java.util.ArrayList;
import java.util.List;

/** A column and the records around it. It is null in a row in which any of them is. */
public final class NestedColumn {
  private final BatchColumn[] records;
  private final BatchColumn leaf;

  /** Takes the column of a field from {@link #createField}. */
  public NestedColumn(BatchColumn column, int depth) {
    List<BatchColumn> path = new ArrayList<>(List.of(column));
    // An absent record has no children.
    while (path.size() < depth && path.getLast().getChildCount() > 0) {
      path.add(path.getLast().getChild(0));
    }
    leaf = path.removeLast();
    records = path.toArray(new BatchColumn[0]);
  }

  /** Returns the optional field that reads only the member with the path {@code names}. */
  public static Field createField(List<String> names, DataType.Kind kind) {
    return names.size() == 1
        ? new Field(names.getFirst(), kind, true, List.of())
        : new Field(
            names.getFirst(),
            DataType.Kind.RECORD,
            true,
            List.of(createField(names.subList(1, names.size()), kind)));
  }

  public BatchColumn getLeaf() {
    return leaf;
  }

  boolean isTopLevel() {
    return records.length == 0;
  }

  /** Must precede each call of the leaf's getters. */
  public boolean isNull(int row) {
    for (BatchColumn record : records) {
      if (record.isNull(row)) {
        return true;
      }
      record.checkRecord(row);
    }
    return leaf.isNull(row);
  }

  BatchColumn.Presence getPresence() {
    for (BatchColumn record : records) {
      if (record.getPresence() != BatchColumn.Presence.PRESENT) {
        return record.getPresence();
      }
    }
    return leaf.getPresence();
  }
}
