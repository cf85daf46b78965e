package dev.millrace.format.encoding;

import dev.millrace.api.Column;
import java.lang.annotation.Annotation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * An input, key or value type, with all type variables resolved.
 *
 * @param name the path that messages use, such as {@code key.campaignId}
 * @param components a record's components in declaration order, or the element type of an Optional
 *     or a List; empty for other kinds
 * @param annotations of the record component that has this type, or an Optional or a List of it
 */
public record DataType(
    Kind kind,
    Class<?> javaClass,
    String name,
    List<DataType> components,
    List<Annotation> annotations) {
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
    RECORD,
    /** Only for a column that a program reads as the type that the file gives it. */
    ANY;

    public boolean isNumeric() {
      return this == INT || this == LONG || this == FLOAT || this == DOUBLE || this == DECIMAL;
    }
  }

  /** Returns the name that {@code @Column} declares, or else the last part of {@link #name}. */
  public String getSimpleName() {
    return findAnnotation(Column.class)
        .map(Column::value)
        .filter(declared -> !declared.isEmpty())
        .orElseGet(() -> name.substring(name.lastIndexOf('.') + 1));
  }

  public <A extends Annotation> Optional<A> findAnnotation(Class<A> annotationClass) {
    return annotations.stream()
        .filter(annotationClass::isInstance)
        .map(annotationClass::cast)
        .findFirst();
  }

  /** Returns this type, and the elements of an Optional or a List, with {@code declared}. */
  public DataType withAnnotations(List<Annotation> declared) {
    boolean hasElement = kind == Kind.OPTIONAL || kind == Kind.LIST;
    return new DataType(
        kind,
        javaClass,
        name,
        hasElement ? List.of(getElementType().withAnnotations(declared)) : components,
        declared);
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
