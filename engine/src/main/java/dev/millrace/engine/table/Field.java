package dev.millrace.engine.table;

import java.util.List;

/**
 * A column that a job reads, and the type as which it reads it.
 *
 * @param name as the job spells it; see {@link ColumnNames}. A list's element has the list's name.
 * @param isOptional whether the job admits nulls and an absent column
 * @param children a record's fields, or a list's one element
 */
public record Field(String name, Kind kind, boolean isOptional, List<Field> children) {
  /** Selects the one getter of {@link Column} that the program calls. */
  public enum Kind {
    TEXT,
    BYTES,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    BOOLEAN,
    DECIMAL,
    INSTANT,
    DATE,
    RECORD,
    LIST,
    /** The type that the file gives the value; see {@link Column#getObject}. */
    ANY
  }

  public Field {
    children = List.copyOf(children);
  }

  /** Returns a field without children that admits no null. */
  public static Field of(String name, Kind kind) {
    return new Field(name, kind, false, List.of());
  }
}
