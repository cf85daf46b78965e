package dev.millrace.table.predicate;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A column, or a member of nested records.
 *
 * @param names from the top-level column down, without quotes
 */
public record ColumnPath(List<String> names) {
  private static final String IGNORED_CHARACTERS = "-_ ()\r\n";

  public ColumnPath {
    names = List.copyOf(names);
  }

  /** Returns the form in which the names of columns are compared. */
  public static String normalizeName(String name) {
    var kept = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      if (IGNORED_CHARACTERS.indexOf(name.charAt(index)) < 0) {
        kept.append(name.charAt(index));
      }
    }
    return kept.toString().toLowerCase(Locale.ROOT);
  }

  /** Returns the candidate that equals {@code name}, or else the only one that matches it. */
  public static Optional<String> findMatch(String name, List<String> candidates) {
    if (candidates.contains(name)) {
      return Optional.of(name);
    }
    String normalizedName = normalizeName(name);
    List<String> matches =
        candidates.stream().filter(other -> normalizeName(other).equals(normalizedName)).toList();
    return matches.size() == 1 ? Optional.of(matches.getFirst()) : Optional.empty();
  }

  @Override
  public String toString() {
    return String.join(".", names);
  }
}
