package dev.millrace.coordinator.core.state;

import dev.millrace.protocol.message.AttemptResult;
import dev.millrace.protocol.message.KeyShape;
import org.jspecify.annotations.Nullable;

/** Finds two tasks whose rows have the value in different columns, because of tabs in keys. */
final class KeyShapeCheck {
  private @Nullable KeyShape first;
  private @Nullable String failure;

  void addResult(AttemptResult result) {
    if (!result.hasKeyShape() || failure != null) {
      return;
    }
    KeyShape shape = result.getKeyShape();
    if (first == null) {
      first = shape;
    } else if (first.getTabCount() != shape.getTabCount()) {
      failure =
          ("Cannot write the keys %s and %s: a different number of tabs would shift the columns"
                  + " after them. Replace the tabs in map")
              .formatted(first.getQuotedKey(), shape.getQuotedKey());
    }
  }

  @Nullable String getFailure() {
    return failure;
  }
}
