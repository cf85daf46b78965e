package dev.millrace.coordinator.core.cluster;

import java.util.IdentityHashMap;
import java.util.function.Supplier;

/** Holds the private state that other classes keep for it, which therefore needs no removal. */
public abstract class Attachable {
  /** Compared by identity. {@code factory} creates each owner's value at its first use. */
  public record Key<T>(Supplier<T> factory) {}

  private final IdentityHashMap<Key<?>, Object> attachments = new IdentityHashMap<>(4);

  @SuppressWarnings("unchecked") // Each value comes from its key's factory.
  public final <T> T getAttachment(Key<T> key) {
    return (T) attachments.computeIfAbsent(key, absent -> absent.factory().get());
  }
}
