package dev.millrace.format.encoding;

import dev.millrace.table.predicate.ColumnPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The columns of a task's output, with distinct names. */
public record TableSchema(List<String> names, List<EncodedColumn> columns) {
  /**
   * Names each column after its record component, or {@code key} or {@code value}. Names that
   * collide become their whole paths, such as {@code key_id}, and if those collide are numbered.
   */
  public static TableSchema nameColumns(List<EncodedColumn> columns) {
    List<String> names = new ArrayList<>();
    columns.forEach(column -> names.add(column.type().getSimpleName()));
    for (int index : findCollisions(names, columns)) {
      names.set(index, columns.get(index).type().name().replace('.', '_'));
    }
    for (List<Integer> indexes = findCollisions(names, columns);
        !indexes.isEmpty();
        indexes = findCollisions(names, columns)) {
      for (int ordinal = 0; ordinal < indexes.size(); ordinal++) {
        int index = indexes.get(ordinal);
        names.set(index, names.get(index) + "_" + (ordinal + 1));
      }
    }
    return new TableSchema(List.copyOf(names), List.copyOf(columns));
  }

  /** Spells each name that no {@code @Column} declares in snake case, at any depth. */
  public TableSchema toSnakeCase() {
    return nameColumns(
        columns.stream()
            .map(
                column ->
                    new EncodedColumn(
                        toSnakeCase(column.type()),
                        column.encoding(),
                        column.isLast(),
                        column.isUntyped()))
            .toList());
  }

  private static DataType toSnakeCase(DataType type) {
    String name =
        type.name().replaceAll("(?<=[\\p{Ll}\\d])(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})", "_");
    return new DataType(
        type.kind(),
        type.javaClass(),
        name.toLowerCase(Locale.ROOT),
        type.components().stream().map(TableSchema::toSnakeCase).toList(),
        type.annotations());
  }

  /** Components of one record are declared together, so only equal names of theirs collide. */
  private static List<Integer> findCollisions(List<String> names, List<EncodedColumn> columns) {
    List<String> normalized = names.stream().map(ColumnPath::normalizeName).toList();
    List<String> parents =
        columns.stream()
            .map(column -> column.type().name())
            .map(path -> path.substring(0, path.lastIndexOf('.') + 1))
            .toList();
    return IntStream.range(0, names.size())
        .filter(
            index ->
                IntStream.range(0, names.size())
                    .filter(
                        other ->
                            other != index && normalized.get(other).equals(normalized.get(index)))
                    .anyMatch(
                        other ->
                            names.get(other).equals(names.get(index))
                                || !parents.get(other).equals(parents.get(index))))
        .boxed()
        .toList();
  }
}
