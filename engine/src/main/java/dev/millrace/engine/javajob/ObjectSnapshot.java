package dev.millrace.engine.javajob;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Date;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/**
 * A hash of everything that is reachable from one object. Instances of a jar's classes are read by
 * reflection. The JDK's fields are inaccessible, so its containers are read through their methods,
 * and any other mutable JDK object makes the snapshot incomplete.
 */
final class ObjectSnapshot {
  /** The accessible instance fields of a class, and whether they are all of its state. */
  private record Layout(List<Field> fields, boolean isComplete) {}

  private final Map<Class<?>, Layout> layouts = new HashMap<>();

  /**
   * A hash table's iteration order depends on its capacity, which remains after its elements have
   * been removed again. Only a fail-fast iterator reveals such a modification.
   */
  private final List<Iterator<?>> hashTableIterators = new ArrayList<>();

  private final long hash;
  private boolean isComplete = true;

  ObjectSnapshot(@Nullable Object root) {
    hash = new Traversal().hashGraph(root);
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Returns the classes of the reachable objects that may be mutable. */
  Set<Class<?>> getClasses() {
    return layouts.keySet();
  }

  /** Returns true only if nothing has changed since {@code earlier}, which is consumed. */
  boolean isUnchangedSince(ObjectSnapshot earlier) {
    return isComplete
        && earlier.isComplete
        && hash == earlier.hash
        && earlier.hashTableIterators.stream().noneMatch(ObjectSnapshot::isInvalidated);
  }

  private static boolean isInvalidated(Iterator<?> iterator) {
    try {
      iterator.next();
      return false;
    } catch (NoSuchElementException _) {
      return false;
    } catch (ConcurrentModificationException _) {
      return true;
    }
  }

  private static Layout computeLayout(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    boolean isComplete = true;
    for (Class<?> owner = type;
        owner != null && owner != Enum.class;
        owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        if (field.trySetAccessible()) {
          fields.add(field);
        } else {
          isComplete = false;
        }
      }
    }
    return new Layout(fields, isComplete);
  }

  private final class Traversal {
    private final HashStream64 stream = Hashing.komihash5_0().hashStream();
    private final Queue<Object> pending = new ArrayDeque<>();
    private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());

    long hashGraph(@Nullable Object root) {
      try {
        addValue(root);
        while (isComplete && !pending.isEmpty()) {
          addContent(pending.remove());
        }
      } catch (IllegalAccessException | RuntimeException | LinkageError _) {
        // A field's type is missing from the jar, or a collection cannot be iterated.
        isComplete = false;
      }
      return stream.getAsLong();
    }

    /** Hashes a boxed primitive or a string by its value, and any other object by its identity. */
    private void addValue(@Nullable Object value) {
      stream.putInt(value == null ? 0 : value.getClass().hashCode());
      switch (value) {
        case null -> {}
        case String string -> stream.putString(string);
        case Long number -> stream.putLong(number);
        case Double number -> stream.putDouble(number);
        case Integer _, Boolean _, Character _, Byte _, Short _, Float _ ->
            stream.putInt(value.hashCode());
        default -> {
          stream.putInt(System.identityHashCode(value));
          if (!ShareableClasses.hasNoTaskState(value.getClass()) && visited.add(value)) {
            pending.add(value);
          }
        }
      }
    }

    private void addContent(Object instance) throws IllegalAccessException {
      switch (instance) {
        case Object[] array -> addElements(Arrays.asList(array));
        case boolean[] array -> stream.putBooleanArray(array);
        case byte[] array -> stream.putByteArray(array);
        case char[] array -> stream.putCharArray(array);
        case short[] array -> stream.putShortArray(array);
        case int[] array -> stream.putIntArray(array);
        case long[] array -> stream.putLongArray(array);
        case float[] array -> stream.putFloatArray(array);
        case double[] array -> stream.putDoubleArray(array);
        default -> {
          Layout layout =
              layouts.computeIfAbsent(instance.getClass(), ObjectSnapshot::computeLayout);
          for (Field field : layout.fields()) {
            addValue(field.get(instance));
          }
          if (!layout.isComplete()) {
            addJdkContent(instance);
          }
        }
      }
    }

    private void addJdkContent(Object instance) {
      switch (instance) {
        case Collection<?> collection -> addCollection(collection);
        case Map<?, ?> map -> {
          addCollection(map.keySet());
          addElements(map.values());
        }
        case Map.Entry<?, ?> entry -> addElements(Arrays.asList(entry.getKey(), entry.getValue()));
        case Optional<?> optional -> addValue(optional.orElse(null));
        case BitSet bits -> stream.putLongArray(bits.toLongArray());
        case Date date -> addValue(date.toInstant().toString());
        default -> isComplete = false;
      }
    }

    private void addCollection(Collection<?> collection) {
      Spliterator<?> elements = collection.spliterator();
      if (!elements.hasCharacteristics(Spliterator.ORDERED)) {
        isComplete &= !elements.hasCharacteristics(Spliterator.CONCURRENT); // Not fail-fast.
        hashTableIterators.add(collection.iterator());
      }
      addElements(collection);
    }

    private void addElements(Collection<?> collection) {
      stream.putInt(collection.size());
      collection.forEach(this::addValue);
    }
  }
}
