package dev.millrace.engine.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.MapOnlyJob;
import dev.millrace.engine.testing.JobTester;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FactoryRewriterTest {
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
}
