package dev.millrace.engine.collection;

import java.lang.reflect.Executable;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/** The replacements of the JDK's factories, and a sort, that rewritten classes call. */
@SuppressWarnings("unchecked") // Arrays of Object hold the elements, and are never exposed.
public final class OrderedFactories {
  private OrderedFactories() {}

  /** Takes ownership of {@code elements}. */
  public static <E> Set<E> createSet(E[] elements) {
    return new OrderedSet<>(elements, "element");
  }

  /** Takes ownership of both arrays. */
  public static <K, V> Map<K, V> createMap(K[] keys, V[] values) {
    return new OrderedMap<>(keys, values);
  }

  public static <E> Set<E> of(E[] elements) {
    return createSet((E[]) Arrays.copyOf(elements, elements.length, Object[].class));
  }

  public static <K, V> Map<K, V> ofEntries(Map.Entry<?, ?>[] entries) {
    var keys = new Object[entries.length];
    var values = new Object[entries.length];
    for (int index = 0; index < entries.length; index++) {
      keys[index] = entries[index].getKey();
      values[index] = entries[index].getValue();
    }
    return createMap((K[]) keys, (V[]) values);
  }

  /** Removes duplicates in a HashSet, as the JDK does, so that equal sets iterate alike. */
  public static <E> Set<E> copyOf(Collection<E> source) {
    return source instanceof OrderedSet<E> set
        ? set
        : createSet((E[]) new HashSet<>(source).toArray());
  }

  public static <K, V> Map<K, V> copyOf(Map<K, V> source) {
    return source instanceof OrderedMap
        ? source
        : ofEntries(source.entrySet().toArray(new Map.Entry<?, ?>[0]));
  }

  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(
        Collectors.<T>toSet(), set -> createSet((T[]) set.toArray()));
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper) {
    return Collectors.collectingAndThen(
        Collectors.toMap(Objects.requireNonNull(keyMapper), Objects.requireNonNull(valueMapper)),
        OrderedFactories::copyOf);
  }

  public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper, BinaryOperator<V> merger) {
    return Collectors.collectingAndThen(
        Collectors.toMap(
            Objects.requireNonNull(keyMapper),
            Objects.requireNonNull(valueMapper),
            Objects.requireNonNull(merger)),
        OrderedFactories::copyOf);
  }

  /** Sorts a result of reflection, whose order depends on addresses in the JVM. */
  public static void sortMembers(Executable[] members) {
    Arrays.sort(
        members, Comparator.comparing(Executable::getName).thenComparing(Executable::toString));
  }
}
