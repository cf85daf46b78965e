package dev.millrace.format.parquet;

import dev.millrace.api.internal.ByteRange;
import dev.millrace.format.vector.BatchColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record, list or map. Its structure comes from the levels of one leaf below it. */
final class GroupColumn extends BatchColumn {
  enum Shape {
    RECORD,
    LIST,
    /** A list of records of a text key and a value. */
    MAP
  }

  private final Shape shape;
  private final List<BatchColumn> children;
  private final LeafReader reader;
  final SchemaNode node;
  private boolean hasNulls;
  private boolean[] nulls = {};
  private int[] elementStarts = {};

  /**
   * Creates a column.
   *
   * @param node a record's group, or the repeated node of a list or a map
   */
  GroupColumn(
      String name, Shape shape, List<BatchColumn> children, SchemaNode node, LeafReader reader) {
    super(name, children);
    this.shape = shape;
    this.children = children;
    this.node = node;
    this.reader = reader;
  }

  boolean isRecord() {
    return shape == Shape.RECORD;
  }

  /** Takes a batch that another format has decoded, in place of {@link #indexBatch}. */
  void adoptValues(ValueVector vector) {
    nulls = vector.nulls;
    hasNulls = vector.hasNulls;
    elementStarts = new int[isRecord() ? 0 : vector.count + 1];
    Arrays.setAll(elementStarts, index -> index == 0 ? 0 : (int) vector.values[index - 1]);
  }

  /** Called after the leaf has read a batch. */
  void indexBatch() {
    hasNulls = false;
    if (nulls.length <= reader.entryCount) {
      nulls = new boolean[reader.entryCount + 1];
      elementStarts = new int[reader.entryCount + 1];
    }
    boolean isList = shape != Shape.RECORD;
    int repetitionLevel = node.repetitionLevel - (isList ? 1 : 0);
    int definitionLevel = node.definitionLevel - (isList ? 1 : 0);
    int slotLevel = isList ? node.parentElementLevel : node.elementLevel;
    int slotCount = 0;
    int elementCount = 0;
    for (int entry = 0; entry < reader.entryCount; entry++) {
      long repetition = reader.repetitionLevels[entry];
      long definition = reader.definitionLevels[entry];
      if (repetition <= repetitionLevel && definition >= slotLevel) {
        hasNulls |= definition < definitionLevel;
        nulls[slotCount] = definition < definitionLevel;
        elementStarts[slotCount++] = elementCount;
      }
      if (repetition <= node.repetitionLevel && definition >= node.definitionLevel) {
        elementCount++;
      }
    }
    elementStarts[slotCount] = elementCount;
  }

  @Override
  public boolean isNull(int row) {
    return hasNulls && nulls[row];
  }

  @Override
  public long getElementRange(int row) {
    checkRecord(row);
    return ByteRange.of(elementStarts[row], elementStarts[row + 1]);
  }

  @Override
  public @Nullable Object getObject(int row) {
    if (isNull(row)) {
      return null;
    }
    Map<String, @Nullable Object> members = new LinkedHashMap<>();
    if (shape == Shape.RECORD) {
      children.forEach(child -> members.put(child.getName(), child.getObject(row)));
      return members;
    }
    List<@Nullable Object> elements = new ArrayList<>();
    BatchColumn element = getChild(0);
    for (int index = elementStarts[row]; index < elementStarts[row + 1]; index++) {
      if (shape == Shape.LIST) {
        elements.add(element.getObject(index));
      } else {
        members.put(
            element.getChild(0).getText(index).toString(), element.getChild(1).getObject(index));
      }
    }
    return shape == Shape.LIST ? elements : members;
  }
}
