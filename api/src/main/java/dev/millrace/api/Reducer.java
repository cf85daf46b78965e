package dev.millrace.api;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reduce function of a job, with the key and value types of its {@link Mapper}. */
public interface Reducer<K extends @Nullable Object, V extends @Nullable Object> extends Lifecycle {
  /**
   * Called for each key, in ascending order.
   *
   * @param values the key's values in emission order, or exactly one if {@code V} declares
   *     aggregates ({@link Sum}); can be iterated once, during this call
   */
  void reduce(K key, Iterable<V> values, Output output) throws Exception;

  /**
   * If overridden, called exactly once for each key in each split, with that split's values in
   * emission order. The values passed to {@code output} replace them.
   */
  default void combine(K key, Iterable<V> values, Consumer<V> output) throws Exception {
    values.forEach(output);
  }
}
