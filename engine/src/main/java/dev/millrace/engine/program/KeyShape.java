package dev.millrace.engine.program;

import org.jspecify.annotations.Nullable;

/**
 * The number of tabs in a scalar text key that is written before a value. All rows of a job must
 * agree on it, or the next job would find the value in different columns.
 *
 * @param quotedKey one such key, for a message
 */
public record KeyShape(int tabCount, String quotedKey) {
  /**
   * Returns the shape that both have.
   *
   * @throws TaskFailure if they differ
   */
  static KeyShape merge(@Nullable KeyShape first, KeyShape second) {
    if (first != null && first.tabCount != second.tabCount) {
      throw new TaskFailure(
          TaskFailure.Kind.USER_CODE,
          ("Cannot write the keys %s and %s: a different number of tabs would shift the columns"
                  + " after them. Replace the tabs in map")
              .formatted(first.quotedKey, second.quotedKey));
    }
    return first == null ? second : first;
  }
}
