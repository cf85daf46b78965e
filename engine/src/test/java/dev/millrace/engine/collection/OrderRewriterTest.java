package dev.millrace.engine.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.MapOnlyJob;
import dev.millrace.engine.testing.JobTester;
import java.lang.reflect.Method;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderRewriterTest {
  interface Constants {
    static Set<Integer> getNumbers() {
      return Set.of(3, 1, 4, 2);
    }
  }

  static class PrintsCollections implements MapOnlyJob<String, Void> {
    private static final Map<Integer, Integer> MAP = Map.of(3, 6, 1, 2, 4, 8, 2, 4);

    @Override
    public void map(Line line, Emitter<String, Void> output) {
      List<Integer> numbers = List.of(3, 1, 4, 2);
      Function<List<Integer>, Set<Integer>> reference = Set::copyOf;
      // The branch puts an uninitialized object into a stack map.
      List<Object> results =
          new ArrayList<>(
              line.getText().startsWith("sets")
                  ? List.of(
                      Constants.getNumbers(),
                      Set.of(numbers.toArray()),
                      Set.copyOf(List.of(3, 1, 3, 4, 2)),
                      reference.apply(numbers),
                      numbers.stream().collect(Collectors.toUnmodifiableSet()))
                  : List.of(
                      MAP,
                      Map.copyOf(new LinkedHashMap<>(MAP)),
                      Map.ofEntries(
                          Map.entry(3, 6), Map.entry(1, 2), Map.entry(4, 8), Map.entry(2, 4)),
                      numbers.stream()
                          .collect(Collectors.toUnmodifiableMap(key -> key, key -> 2 * key)),
                      Stream.of(3, 1, 3, 4, 2, 2, 4, 1)
                          .collect(
                              Collectors.toUnmodifiableMap(key -> key, key -> key, Integer::sum))));
      results.forEach(result -> output.emit(result.toString(), null));
    }
  }

  @ParameterizedTest
  @CsvSource({"sets, '[3, 1, 4, 2]'", "maps, '{3=6, 1=2, 4=8, 2=4}'"})
  void everyFactoryKeepsInsertionOrder(String line, String expected) {
    assertThat(new JobTester(PrintsCollections.class).addLines(line).runJob().getRows())
        .hasSize(5)
        .containsOnly(expected);
  }

  static class PatternSet extends HashSet<Pattern> {
    PatternSet(List<Pattern> patterns) {
      super(patterns);
    }
  }

  static class PrintsIdentityKeys implements MapOnlyJob<String, Void> {
    private final Map<Pattern, Integer> field = new HashMap<>();

    @Override
    public void map(Line line, Emitter<String, Void> output) {
      List<Pattern> keys = Stream.of(line.toString().split(", ")).map(Pattern::compile).toList();
      Set<String> stableSet = new HashSet<>();
      // The branch puts an uninitialized table into a stack map.
      Set<Pattern> local = new HashSet<>(stableSet.isEmpty() ? keys : List.of());
      Map<Pattern, Integer> presized = HashMap.newHashMap(keys.size());
      keys.forEach(key -> field.put(key, presized.merge(key, 1, Integer::sum)));
      Stream.of(
              field.keySet(),
              local,
              presized.keySet(),
              new PatternSet(keys),
              keys.stream().collect(Collectors.toCollection(HashSet::new)),
              keys.stream().collect(Collectors.toSet()),
              keys.parallelStream().collect(Collectors.toMap(key -> key, _ -> 1)).keySet(),
              keys.stream().collect(Collectors.toMap(key -> key, _ -> 1, Integer::sum)).keySet(),
              keys.stream().collect(Collectors.groupingBy(key -> key)).keySet(),
              keys.stream()
                  .collect(Collectors.groupingBy(key -> key, Collectors.counting()))
                  .keySet())
          .forEach(result -> output.emit(result.toString(), null));
    }
  }

  @Test
  void tablesWithIdentityHashedKeysKeepInsertionOrder() {
    String keys = "q, w, e, r, t, y, u, i, o, p, a, s";
    assertThat(new JobTester(PrintsIdentityKeys.class).addLines(keys).runJob().getRows())
        .hasSize(10)
        .containsOnly("[" + keys + "]");
  }

  static class PrintsTableClasses implements MapOnlyJob<String, Void> {
    private record Cell(int row, int column) {}

    private final Map<Long, Pattern> field = new HashMap<>();

    @Override
    public void map(Line line, Emitter<String, Void> output) {
      Set<String> local = HashSet.newHashSet(1);
      Stream.of(field, local, createCellSet())
          .forEach(table -> output.emit(table.getClass().getSimpleName(), null));
    }

    private static Set<Cell> createCellSet() {
      Set<Cell> cells = new HashSet<>();
      cells.add(new Cell(0, 0));
      return cells;
    }
  }

  @Test
  void onlyTablesDeclaredWithStableKeysStayUnlinked() {
    assertThat(new JobTester(PrintsTableClasses.class).addLines("x").runJob().getRows())
        .containsExactly("HashMap", "HashSet", "LinkedHashSet");
  }

  static class PrintsMethods implements MapOnlyJob<String, Void> {
    @Override
    public void map(Line line, Emitter<String, Void> output) {
      for (Method method : Line.class.getDeclaredMethods()) {
        output.emit(method.getName(), null);
      }
    }
  }

  @Test
  void reflectionListsMethodsByName() {
    assertThat(new JobTester(PrintsMethods.class).addLines("x").runJob().getRows())
        .hasSameSizeAs(Line.class.getDeclaredMethods())
        .isSorted();
  }

  enum Event {
    VIEW,
    CLICK {
      @Override
      public String toString() {
        return "click";
      }
    };

    final int hashInConstructor = hashCode();
  }

  static class PrintsEnumHashes implements MapOnlyJob<String, Integer> {
    @Override
    public void map(Line line, Emitter<String, Integer> output) {
      for (Event event : Event.values()) {
        output.emit(event.name(), event.hashInConstructor);
      }
      output.emit("FRIDAY", LocalDate.parse(line.toString()).getDayOfWeek().hashCode());
    }
  }

  @Test
  void enumConstantsHaveTheHashCodesOfTheirNames() {
    assertThat(new JobTester(PrintsEnumHashes.class).addLines("2027-01-08").runJob().getRows())
        .containsExactlyElementsOf(
            Stream.of("VIEW", "CLICK", "FRIDAY")
                .map(name -> name + "\t" + name.hashCode())
                .toList());
  }
}
