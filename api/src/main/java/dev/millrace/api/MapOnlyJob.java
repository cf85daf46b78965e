package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/**
 * A job that writes each emitted record as a row. By default nothing is shuffled: each split gives
 * one output file, in emission order. With {@code --reducers}, rows are partitioned and sorted.
 */
public interface MapOnlyJob<K extends @Nullable Object, V extends @Nullable Object>
    extends Job<K, V> {
  @Override
  default void reduce(K key, Iterable<V> values, Output output) {
    for (V value : values) {
      if (value == null) {
        output.write();
      } else {
        output.write(value);
      }
    }
  }
}
