package dev.millrace.engine.javajob;

import dev.millrace.api.Text;
import dev.millrace.engine.bytecode.StaticFieldAnalysis;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.temporal.Temporal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the content of arrays, collections, maps, atomics and instances of a job's own classes.
 * Other JDK and library objects count only by their class, because they fill harmless caches.
 */
final class ObjectGraphHasher {
  private final Class<?> jobClass;
  private final Queue<Object> pending = new ArrayDeque<>();
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private long hash = 1;

  ObjectGraphHasher(Class<?> jobClass) {
    this.jobClass = jobClass;
  }

  long hashGraph(@Nullable Object root) {
    addObject(root);
    while (!pending.isEmpty()) {
      switch (pending.remove()) {
        case Object[] array -> Arrays.asList(array).forEach(this::addObject);
        case Collection<?> collection -> collection.forEach(this::addObject);
        case Map<?, ?> map -> {
          map.keySet().forEach(this::addObject);
          map.values().forEach(this::addObject);
        }
        case AtomicReference<?> reference -> addObject(reference.get());
        case Object instance -> addFields(instance);
      }
    }
    return hash;
  }

  private void addFields(Object instance) {
    for (Class<?> type = instance.getClass(); isOwnClass(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          addObject(readField(field, instance));
        }
      }
    }
  }

  static @Nullable Object readField(Field field, @Nullable Object instance) {
    try {
      field.setAccessible(true);
      return field.get(instance);
    } catch (IllegalAccessException exception) {
      throw new IllegalStateException("cannot read " + field, exception);
    }
  }

  private void addObject(@Nullable Object value) {
    hash = 1_000_003 * hash + (value == null ? 0 : hashWithoutReferences(value));
    if (value != null && hasReferences(value) && visited.add(value)) {
      pending.add(value);
    }
  }

  private boolean hasReferences(Object value) {
    return switch (value) {
      case Object[] _, Collection<?> _, Map<?, ?> _, AtomicReference<?> _ -> true;
      default -> isOwnClass(value.getClass());
    };
  }

  private static int hashWithoutReferences(Object value) {
    return switch (value) {
      case String _, Text _, Boolean _, Character _, Enum<?> _, BitSet _, Temporal _ ->
          value.hashCode();
      case Integer _, Long _, Double _ -> value.hashCode();
      case Number _, CharSequence _ -> value.toString().hashCode();
      case Object[] _, AtomicReference<?> _ -> 1;
      case Object _ when value.getClass().isArray() -> Arrays.deepHashCode(new Object[] {value});
      case Object _ when value.getClass().getPackageName().equals("java.util.concurrent.atomic") ->
          value.toString().hashCode();
      default -> value.getClass().hashCode();
    };
  }

  private boolean isOwnClass(Class<?> type) {
    return type.getClassLoader() instanceof JobClassLoader
        && StaticFieldAnalysis.isOwnClass(type.getName(), jobClass.getName());
  }
}
