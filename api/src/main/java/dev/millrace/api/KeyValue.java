package dev.millrace.api;

import org.jspecify.annotations.Nullable;

/** A record of a {@link Pipeline} stage's result, with the key for which it was written. */
public record KeyValue<K extends @Nullable Object, V extends @Nullable Object>(K key, V value) {}
