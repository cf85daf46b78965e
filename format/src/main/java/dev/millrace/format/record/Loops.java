package dev.millrace.format.record;

import java.util.Objects;

/** Compensates for {@code -XX:-UseLoopPredicate} ({@code journal/decisions/map-loop.md}). */
public final class Loops {
  private Loops() {}

  /**
   * Returns {@code array}, which a following loop indexes. C2 would otherwise check it for null in
   * each iteration, and then neither remove its range checks nor vectorize the loop.
   */
  public static <T> T hoistNullCheck(T array) {
    return Objects.requireNonNull(array);
  }
}
