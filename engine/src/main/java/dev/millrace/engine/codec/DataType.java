package dev.millrace.engine.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * A key or value type, with all type variables resolved.
 *
 * @param name the path that messages use, such as {@code key.campaignId}
 * @param components a record's components in declaration order; empty for other kinds
 */
public record DataType(Kind kind, Class<?> javaClass, String name, List<DataType> components) {
  /** The supported types. A primitive and its wrapper are one kind. */
  public enum Kind {
    TEXT,
    STRING,
    BYTES,
    INT,
    LONG,
    DOUBLE,
    BOOLEAN,
    DECIMAL,
    ENUM,
    VOID,
    RECORD
  }

  /** Returns the scalar types that this type is encoded and written as, in order. */
  public List<DataType> getColumns() {
    if (kind != Kind.RECORD && kind != Kind.VOID) {
      return List.of(this);
    }
    List<DataType> columns = new ArrayList<>();
    for (DataType component : components) {
      columns.addAll(component.getColumns());
    }
    return columns;
  }
}
