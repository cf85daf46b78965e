package dev.millrace.api;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A MapReduce job. The engine creates a new instance, with the no-argument constructor, to map each
 * split, to combine each split's output and to reduce each partition.
 *
 * <p>Keys and values may be {@code String}, {@link Text}, {@code Integer}, {@code Long}, {@code
 * Double}, {@code Boolean}, {@code BigDecimal}, {@code byte[]}, enums, and records of these. {@code
 * Void}, whose only value is null, stands for no key or no value.
 *
 * @param <K> the key type; text sorts by unsigned UTF-8 bytes, numbers by value, enums by
 *     declaration order and records component by component
 * @param <V> the value type
 */
public interface Job<K extends @Nullable Object, V extends @Nullable Object> {
  /** Called for each non-empty input line, in file order. */
  void map(Line line, Emitter<K, V> output) throws Exception;

  /**
   * Called for each key, in ascending order.
   *
   * @param values the key's values in emission order; can be iterated once, during this call
   */
  void reduce(K key, Iterable<V> values, Output output) throws Exception;

  /**
   * If overridden, called exactly once for each key in each split, with that split's values in
   * emission order. The values passed to {@code output} replace them.
   */
  default void combine(K key, Iterable<V> values, Consumer<V> output) throws Exception {
    values.forEach(output);
  }

  /** Called before any other method of this instance. */
  default void setUp(JobContext context) throws Exception {}

  /** Called after the split's last line, to emit what the instance has accumulated. */
  default void finishMap(Emitter<K, V> output) throws Exception {}

  /** Called last if {@link #setUp} returned, also when the task has failed. */
  default void tearDown() throws Exception {}
}
