package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/**
 * The map function of a job. A job's class implements this and usually {@link Reducer}. Without a
 * reducer, a job whose values declare aggregates ({@link Sum}) writes one row for each key, and any
 * other job behaves as a {@link MapOnlyJob}.
 *
 * <p>Keys and values may be {@code String}, {@link Text}, {@code Integer}, {@code Long}, {@code
 * Float}, {@code Double}, {@code Boolean}, {@code BigDecimal}, {@code Instant}, {@code LocalDate},
 * {@code byte[]}, enums, and an {@code Optional}, a {@code List} or a record of these. {@code
 * Void}, whose only value is null, stands for no key or no value.
 *
 * @param <I> {@link Line}, or a record whose components name the input columns to read
 * @param <K> the key type; text sorts by unsigned UTF-8 bytes, numbers and times by value, enums by
 *     declaration order, and records and lists element by element
 * @param <V> the value type
 */
public interface Mapper<I, K extends @Nullable Object, V extends @Nullable Object>
    extends Lifecycle {
  /** Called for each input record, in file order. */
  void map(I input, Emitter<K, V> output) throws Exception;

  /** Called after the split's last record, to emit what the instance has accumulated. */
  default void finishMap(Emitter<K, V> output) throws Exception {}
}
