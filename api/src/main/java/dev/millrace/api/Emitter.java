package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/** Receives the records that {@link Mapper#map} produces. */
public interface Emitter<K extends @Nullable Object, V extends @Nullable Object> {
  /** Emits a copy of one record. Only a key or value of type {@code Void} may be null. */
  void emit(K key, V value);

  /** The same as {@link JobContext#getCounter}. */
  Counter getCounter(String name);
}
