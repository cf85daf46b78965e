package dev.millrace.table.predicate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.storage.StoragePath;
import dev.millrace.table.layout.PartitionValues;
import dev.millrace.table.predicate.RowPredicate.And;
import dev.millrace.table.predicate.RowPredicate.Comparison;
import dev.millrace.table.predicate.RowPredicate.In;
import dev.millrace.table.predicate.RowPredicate.IsNull;
import dev.millrace.table.predicate.RowPredicate.Leaf;
import dev.millrace.table.predicate.RowPredicate.Like;
import dev.millrace.table.predicate.RowPredicate.Or;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Excludes files by the values of their {@code COLUMN=VALUE} directories. It decides only for the
 * plain spelling of a value, and leaves the others to the reader. Not thread-safe.
 */
public final class PathPruner {
  private final RowPredicate predicate;
  private final Map<StoragePath, Boolean> resultsByDirectory = new HashMap<>();

  public PathPruner(RowPredicate predicate) {
    this.predicate = predicate;
  }

  /** Returns false only if the predicate excludes every row that {@code file} may have. */
  public boolean mayMatch(StoragePath file) {
    return predicate.equals(RowPredicate.TRUE)
        || resultsByDirectory.computeIfAbsent(file.getParent(), _ -> mayMatch(predicate, file));
  }

  /** Returns the name and the escaped value of the innermost directory of {@code column}. */
  public static Optional<String[]> findDirectory(StoragePath file, String column) {
    String name = ColumnPath.normalizeName(column);
    return List.of(file.getParent().toString().split("/", -1)).reversed().stream()
        .map(directory -> directory.split("=", 2))
        .filter(
            parts ->
                parts.length == 2
                    && ColumnPath.normalizeName(PartitionValues.unescape(parts[0])).equals(name))
        .findFirst();
  }

  private static boolean mayMatch(RowPredicate predicate, StoragePath file) {
    return switch (predicate) {
      case And and -> and.operands().stream().allMatch(operand -> mayMatch(operand, file));
      case Or or -> or.operands().stream().anyMatch(operand -> mayMatch(operand, file));
      case Leaf leaf -> {
        String escaped =
            findDirectory(file, leaf.column().toString()).map(parts -> parts[1]).orElse(null);
        if (escaped == null || escaped.equals("NULL") || leaf.column().names().size() > 1) {
          yield true;
        }
        yield PartitionValues.isNullMarker(escaped)
            ? leaf instanceof IsNull test && !test.isNegated()
            : (mayMatchValue(leaf.inferLiteralTypes(), PartitionValues.unescape(escaped))
                || mayMatchAsNumber(leaf, PartitionValues.unescape(escaped)));
      }
    };
  }

  /** A job that reads the column as a number makes a quoted literal one too. */
  private static boolean mayMatchAsNumber(Leaf leaf, String value) {
    return !leaf.literals().isEmpty()
        && leaf.literals().stream().allMatch(literal -> literal.findNumber().isPresent())
        && mayMatchValue(
            leaf.mapLiterals(literal -> new Literal.Numeric(literal.findNumber().orElseThrow())),
            value);
  }

  private static boolean mayMatchValue(Leaf leaf, String value) {
    return switch (leaf) {
      case IsNull test -> test.isNegated();
      case Like like -> {
        byte[] bytes = value.getBytes(UTF_8);
        yield like.pattern().matches(bytes, 0, bytes.length) != like.isNegated();
      }
      case Comparison comparison ->
          compare(value, comparison.literal()).map(comparison.operator()::accepts).orElse(true);
      case In in ->
          in.isNegated()
              ? in.literals().stream().allMatch(other -> compare(value, other).orElse(1) != 0)
              : in.literals().stream().anyMatch(other -> compare(value, other).orElse(0) == 0);
    };
  }

  private static Optional<Integer> compare(String value, Literal literal) {
    var text = new Literal.Text(value);
    return switch (literal) {
      case Literal.Text(String other) ->
          Optional.of(Arrays.compareUnsigned(value.getBytes(UTF_8), other.getBytes(UTF_8)));
      case Literal.Numeric(BigDecimal other) -> text.findNumber().map(own -> own.compareTo(other));
      case Literal.Timestamp other -> text.findInstant().map(own -> own.compareTo(other.value()));
      case Literal.Bool(boolean other) ->
          value.equals("true") || value.equals("false")
              ? Optional.of(Boolean.compare(value.equals("true"), other))
              : Optional.empty();
    };
  }
}
