package dev.millrace.table.pipeline;

import dev.millrace.table.predicate.RowPredicate;
import java.util.List;
import java.util.Map;

/** The {@code --where} of each input, which travels as text in a job's settings. */
public final class InputPredicates {
  /** The setting for every input. {@code input.NAME.where} replaces it for one input. */
  public static final String SETTING = "input.where";

  private InputPredicates() {}

  /**
   * Returns the predicate of an input, which is {@link RowPredicate#TRUE} without the option.
   *
   * @param inputName {@link PipelineGraph#DEFAULT_INPUT} for a single job
   * @throws IllegalArgumentException if it is malformed
   */
  public static RowPredicate getPredicate(Map<String, String> settings, String inputName) {
    String text = settings.getOrDefault(formatKey(inputName), settings.get(SETTING));
    return text == null ? RowPredicate.TRUE : parseOption(text);
  }

  /**
   * Returns a predicate that selects what any input's does.
   *
   * @throws IllegalArgumentException if one is malformed, or belongs to no input
   */
  public static RowPredicate getUnionPredicate(Map<String, String> settings) {
    List<String> names =
        PipelineGraph.fromSettings(settings).stream()
            .flatMap(graph -> graph.listInputNames().stream())
            .toList();
    for (String key : settings.keySet()) {
      if (key.matches("input\\..*\\.where")
          && names.stream().map(InputPredicates::formatKey).noneMatch(key::equals)) {
        throw new IllegalArgumentException("The setting " + key + " names no input of a pipeline");
      }
    }
    List<RowPredicate> predicates =
        (names.isEmpty() ? List.of(PipelineGraph.DEFAULT_INPUT) : names)
            .stream().map(name -> getPredicate(settings, name)).distinct().toList();
    if (predicates.contains(RowPredicate.TRUE)) {
      return RowPredicate.TRUE;
    }
    return predicates.size() == 1 ? predicates.getFirst() : new RowPredicate.Or(predicates);
  }

  private static String formatKey(String inputName) {
    return "input.%s.where"
        .formatted(inputName.equals(PipelineGraph.DEFAULT_INPUT) ? "input" : inputName);
  }

  /** Like {@link RowPredicate#parse}, with the option's name in an error. */
  public static RowPredicate parseOption(String text) {
    try {
      return RowPredicate.parse(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--where is malformed: " + e.getMessage(), e);
    }
  }
}
