package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/**
 * The map functions of a {@link Pipeline} stage with two sources. An instance maps one split of one
 * source. Of a key's values, those from the left source reach the reducer first.
 *
 * @param <L> the input type of the left source
 * @param <R> the input type of the right source
 */
public interface JoinMapper<L, R, K extends @Nullable Object, V extends @Nullable Object>
    extends Mapper<L, K, V> {
  void mapLeft(L input, Emitter<K, V> output) throws Exception;

  void mapRight(R input, Emitter<K, V> output) throws Exception;

  @Override
  default void map(L input, Emitter<K, V> output) throws Exception {
    mapLeft(input, output);
  }
}
