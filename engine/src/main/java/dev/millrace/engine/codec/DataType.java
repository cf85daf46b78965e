package dev.millrace.engine.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An input, key or value type, with all type variables resolved.
 *
 * @param name the path that messages use, such as {@code key.campaignId}
 * @param components a record's components in declaration order, or the element type of an Optional
 *     or a List; empty for other kinds
 */
public record DataType(Kind kind, Class<?> javaClass, String name, List<DataType> components) {
  /** The supported types. A primitive and its wrapper are one kind. */
  public enum Kind {
    TEXT,
    STRING,
    BYTES,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    BOOLEAN,
    DECIMAL,
    INSTANT,
    DATE,
    ENUM,
    OPTIONAL,
    LIST,
    VOID,
    RECORD
  }

  /** Returns the last part of {@link #name}: for a record's component, its declared name. */
  public String getSimpleName() {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** Returns a text that is equal for equal types, whatever their names. */
  public String getSignature() {
    return javaClass.getTypeName()
        + (javaClass.getTypeParameters().length == 0
            ? ""
            : components.stream()
                .map(DataType::getSignature)
                .collect(Collectors.joining(", ", "(", ")")));
  }

  /** Returns the element type of an Optional or a List. It has the same {@link #name}. */
  public DataType getElementType() {
    return components.getFirst();
  }

  /** Returns the types, other than records, that this type is encoded and written as, in order. */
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
