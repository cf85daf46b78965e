package dev.millrace.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.millrace.coordinator.http.api.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Completes the source of the diff's job for the columns of its two sides. */
final class DiffSource {
  private final List<DiffInput> sides;
  private final List<String> names;
  private final int keyCount;

  DiffSource(DiffInput before, DiffInput after, List<String> keys, List<String> ignoredNames) {
    sides = List.of(before, after);
    names = new ArrayList<>(keys);
    keyCount = keys.size();
    for (DiffInput side : sides) {
      for (String key : keys) {
        if (!side.typesByName().isEmpty() && side.findColumn(key, keys).isEmpty()) {
          throw new IllegalArgumentException(
              "%s has no column %s; its columns are %s. Name those of text without a header by their numbers, from 1"
                  .formatted(side.uri(), key, String.join(", ", side.typesByName().keySet())));
        }
      }
      List<String> knownNames = Stream.concat(names.stream(), ignoredNames.stream()).toList();
      Set<String> addedNames = new LinkedHashSet<>(side.typesByName().keySet());
      knownNames.forEach(name -> side.findColumn(name, knownNames).ifPresent(addedNames::remove));
      names.addAll(addedNames);
    }
  }

  String generateSource() throws IOException {
    List<String> components = new ArrayList<>(List.of("String change"));
    List<String> arguments = new ArrayList<>(List.of("row.change()"));
    List<Integer> numericIndexes = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      components.add(
          declareComponent(index < keyCount ? name : name + "_old", "String", "a" + index));
      arguments.add("row.before().get(" + index + ")");
      if (index >= keyCount) {
        components.add(declareComponent(name + "_new", "String", "b" + index));
        arguments.add("row.after().get(" + index + ")");
        if (sides.stream()
            .flatMap(side -> findType(side, name).stream())
            .anyMatch(Set.of("BigDecimal", "Double", DiffInput.NUMERIC_TEXT)::contains)) {
          numericIndexes.add(index);
          components.add(declareComponent(name + "_difference", "BigDecimal", "d" + index));
          arguments.add("subtract(row, " + index + ")");
        }
      }
    }
    String declarations =
        """
        static final int KEY_COUNT = %d;
        static final List<String> NAMES = List.of(%s);
        static final List<Integer> NUMERIC_INDEXES = List.of(%s);
        record Change(%s) {}
        static Change createChange(Difference row) { return new Change(%s); }
        """
            .formatted(
                keyCount,
                names.stream().map(DiffSource::quoteText).collect(joining(", ")),
                numericIndexes.stream().map(String::valueOf).collect(joining(", ")),
                String.join(", ", components),
                String.join(", ", arguments));
    try (InputStream template =
        requireNonNull(getClass().getResourceAsStream("Diff.java.template"))) {
      return new String(template.readAllBytes(), UTF_8)
          .replace("OLD_TYPE", hasRecords(sides.getFirst()) ? "Old" : "Line")
          .replace("NEW_TYPE", hasRecords(sides.getLast()) ? "New" : "Line")
          .replace(
              "// DECLARATIONS",
              declarations
                  + declareReader(sides.getFirst(), "Old")
                  + declareReader(sides.getLast(), "New"));
    }
  }

  private static boolean hasRecords(DiffInput side) {
    return side.lineSplitter() == null;
  }

  /** Declares a side's input record, and the function that returns its cells. */
  private String declareReader(DiffInput side, String recordName) {
    List<String> components = new ArrayList<>();
    List<String> cells = new ArrayList<>();
    long fieldCount =
        side.typesByName().keySet().stream().filter(name -> name.matches("\\d+")).count();
    for (String name : names) {
      // A column that the first rows do not show is read too, so that no value of it is missed.
      String column = side.findColumn(name, names).orElse(name);
      if (hasRecords(side)) {
        components.add(declareComponent(column, chooseType(side, name), "c" + cells.size()));
        cells.add("formatCell(row.c" + cells.size() + "())");
      } else if (!side.typesByName().containsKey(column)) {
        cells.add("Optional.empty()");
      } else if (column.matches("\\d+")) {
        cells.add("readField(fields, " + (Integer.parseInt(column) - 1) + ", " + fieldCount + ")");
      } else {
        cells.add("readDirectory(row, " + quoteText(column) + ")");
      }
    }
    return "record %s(%s) {}\nstatic List<Optional<String>> read%1$s(%s row) { %s return List.of(%s); }\n"
        .formatted(
            recordName,
            String.join(", ", components),
            hasRecords(side) ? recordName : "Line",
            hasRecords(side)
                ? ""
                : "List<Text> fields = row.getText()." + side.lineSplitter() + ";",
            String.join(", ", cells));
  }

  /** Text takes the stored type of the other side, so that both spell a value alike. */
  private String chooseType(DiffInput side, String name) {
    String type =
        Stream.concat(Stream.of(side), sides.stream())
            .flatMap(candidate -> findType(candidate, name).stream())
            .filter(
                found ->
                    !found.equals(DiffInput.NUMERIC_TEXT) && !found.equals(DiffInput.OTHER_TEXT))
            .findFirst()
            .orElse("String");
    if (type.equals(DiffInput.NESTED)) {
      throw new IllegalArgumentException(
          "diff cannot compare the nested column %s; pass --ignore %<s".formatted(name));
    }
    return type;
  }

  private Optional<String> findType(DiffInput side, String name) {
    return side.findColumn(name, names).map(side.typesByName()::get);
  }

  private static String declareComponent(String column, String type, String name) {
    return "@Column(value = %s, mayBeAbsent = true) Optional<%s> %s"
        .formatted(quoteText(column), type, name);
  }

  /** A string of JSON is also one of Java, except for controls, which no column name may have. */
  private static String quoteText(String text) {
    return new String(Json.formatBytes(text), UTF_8);
  }
}
