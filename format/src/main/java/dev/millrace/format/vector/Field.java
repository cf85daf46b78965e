package dev.millrace.format.vector;

import dev.millrace.format.encoding.DataType.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A column that a job reads, and the type as which it reads it.
 *
 * @param name as the job spells it; see {@link ColumnNames}. A list's element has the list's name.
 * @param kind selects the one getter of {@link BatchColumn} that the program calls. It is TEXT for
 *     a String and an enum, and never OPTIONAL or VOID.
 * @param children a record's fields, or a list's one element
 * @param constants the names of an enum's constants; empty for other types
 * @param aliases the names that are tried, in order, if no column matches {@code name}
 */
public record Field(
    String name,
    Kind kind,
    Nullability nullability,
    List<Field> children,
    List<String> constants,
    List<String> aliases) {

  /** What the job admits in place of a value. */
  public enum Nullability {
    REQUIRED,
    /** Nulls, and files or records without the column as long as one has it. */
    OPTIONAL,
    /** Also an input that lacks the column everywhere. */
    MAY_BE_ABSENT
  }

  public Field {
    children = List.copyOf(children);
    constants = List.copyOf(constants);
    aliases = List.copyOf(aliases);
  }

  public Field(
      String name,
      Kind kind,
      Nullability nullability,
      List<Field> children,
      List<String> constants) {
    this(name, kind, nullability, children, constants, List.of());
  }

  public Field(String name, Kind kind, boolean isOptional, List<Field> children) {
    this(name, kind, isOptional ? Nullability.OPTIONAL : Nullability.REQUIRED, children, List.of());
  }

  /** Returns a field without children that admits no null. */
  public static Field of(String name, Kind kind) {
    return new Field(name, kind, false, List.of());
  }

  /** Returns its name, and then its aliases. */
  public Stream<String> streamNames() {
    return Stream.concat(Stream.of(name), aliases.stream());
  }

  public boolean isOptional() {
    return nullability != Nullability.REQUIRED;
  }

  /**
   * Returns a line {@code KIND nullability name} for each field, followed by its children's with
   * one more leading space. Tabs precede the aliases. It omits the constants.
   */
  public static String formatFields(List<Field> fields) {
    var text = new StringBuilder();
    for (Field field : fields) {
      String nullability = field.nullability.name().toLowerCase(Locale.ROOT);
      text.append(
          field.kind
              + " "
              + nullability
              + " "
              + String.join("\t", field.streamNames().toList())
              + "\n");
      text.append(formatFields(field.children).indent(1));
    }
    return text.toString();
  }

  /** Parses the result of {@link #formatFields}. */
  public static List<Field> parseFields(String text) {
    return parseFields(new ArrayDeque<>(text.lines().toList()), "");
  }

  private static List<Field> parseFields(Deque<String> lines, String indentation) {
    List<Field> fields = new ArrayList<>();
    while (!lines.isEmpty() && lines.getFirst().startsWith(indentation)) {
      String[] parts = lines.removeFirst().stripLeading().split(" ", 3);
      List<String> names = List.of(parts[2].split("\t", -1));
      fields.add(
          new Field(
              names.getFirst(),
              Kind.valueOf(parts[0]),
              Nullability.valueOf(parts[1].toUpperCase(Locale.ROOT)),
              parseFields(lines, indentation + " "),
              List.of(),
              names.subList(1, names.size())));
    }
    return fields;
  }
}
