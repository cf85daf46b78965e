package dev.millrace.table.predicate;

import dev.millrace.table.pipeline.PipelineGraph;
import java.util.Map;
import java.util.Optional;

/** The {@code --where} of each input, which travels as text in a job's settings. */
public final class InputPredicates {
  /** The setting for every input. {@code input.NAME.where} replaces it for one input. */
  public static final String SETTING = "input.where";

  private InputPredicates() {}

  /**
   * Returns the predicate of an input.
   *
   * @param inputName {@link PipelineGraph#DEFAULT_INPUT} for a single job
   * @throws IllegalArgumentException if it is malformed
   */
  public static Optional<RowPredicate> findPredicate(
      Map<String, String> settings, String inputName) {
    String name = inputName.equals(PipelineGraph.DEFAULT_INPUT) ? "input" : inputName;
    return Optional.ofNullable(
            settings.getOrDefault("input." + name + ".where", settings.get(SETTING)))
        .map(InputPredicates::parseOption);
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
