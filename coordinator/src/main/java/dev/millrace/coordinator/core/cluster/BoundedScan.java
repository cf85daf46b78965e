package dev.millrace.coordinator.core.cluster;

import java.util.Iterator;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A search of constant cost that covers a whole set over repeated calls. */
public final class BoundedScan {
  public static final int LIMIT = 64;

  private BoundedScan() {}

  /**
   * Returns the first non-null result of {@code probe} on at most {@link #LIMIT} elements. Each
   * probed element moves to the end, so the next search continues behind it.
   */
  public static <T, R> @Nullable R findRotating(
      SequencedSet<T> elements, Function<T, @Nullable R> probe) {
    for (int remaining = Math.min(elements.size(), LIMIT); remaining > 0; remaining--) {
      T element = elements.getFirst();
      elements.addLast(element);
      R result = probe.apply(element);
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  /** Returns the first non-null result of {@code probe} on the first {@link #LIMIT} elements. */
  public static <T, R> @Nullable R findFirst(Iterable<T> elements, Function<T, @Nullable R> probe) {
    Iterator<T> iterator = elements.iterator();
    for (int remaining = LIMIT; remaining > 0 && iterator.hasNext(); remaining--) {
      R result = probe.apply(iterator.next());
      if (result != null) {
        return result;
      }
    }
    return null;
  }
}
