package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/**
 * A job whose output is, for each key, the exact sum of each component of its values. Partial sums
 * have 128 bits, so only a final total outside the range of {@code long} fails the job. A sum job
 * overrides neither {@code reduce} nor {@code combine}.
 *
 * @param <V> {@code Long}, or a record of {@code long} components
 */
public interface SumJob<K extends @Nullable Object, V> extends Job<K, V> {
  /** Never called: the engine adds the values in their encoded form. */
  @Override
  default void reduce(K key, Iterable<V> values, Output output) {
    throw new UnsupportedOperationException("the engine reduces a SumJob; test it with JobTester");
  }
}
