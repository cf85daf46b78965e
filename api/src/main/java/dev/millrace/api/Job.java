package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/** A job that maps lines of text: a {@link Mapper} of {@link Line} and its {@link Reducer}. */
public interface Job<K extends @Nullable Object, V extends @Nullable Object>
    extends Mapper<Line, K, V>, Reducer<K, V> {
  /** Called for each non-empty input line, in file order. */
  // The declaration makes javac add a bridge method, which jars compiled against 0.1.0 lack.
  @Override
  void map(Line line, Emitter<K, V> output) throws Exception;
}
