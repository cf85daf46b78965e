package dev.millrace.runtime.bytecode;

import java.util.function.Function;

/** Caches a function of a class without keeping the class from being unloaded. Thread-safe. */
public final class ClassCache<T> extends ClassValue<T> {
  private final Function<Class<?>, T> function;

  public ClassCache(Function<Class<?>, T> function) {
    this.function = function;
  }

  @Override
  protected T computeValue(Class<?> type) {
    return function.apply(type);
  }
}
