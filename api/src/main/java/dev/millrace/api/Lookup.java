package dev.millrace.api;

import java.util.Optional;

/** The result of a {@link Pipeline} stage as a table in memory. Keys are equal as in a shuffle. */
public interface Lookup<K, V> {
  /** Returns a new copy of the value that the stage wrote for {@code key}. */
  Optional<V> findValue(K key);

  boolean containsKey(K key);
}
