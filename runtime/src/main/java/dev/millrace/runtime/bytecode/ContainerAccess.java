package dev.millrace.runtime.bytecode;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Lets {@link TextChecks} read a job's collections and maps without running the job's code. */
final class ContainerAccess {
  /** Classes that compare by equals, and whose spliterators call no overridable method. */
  private static final List<Class<?>> ITERABLE_SUPERCLASSES =
      List.of(
          ArrayDeque.class,
          ArrayList.class,
          ConcurrentHashMap.class,
          HashMap.class,
          HashSet.class,
          Hashtable.class,
          LinkedList.class);

  private static final Set<String> READ_METHODS =
      Set.of(
          "iterator",
          "listIterator",
          "forEach",
          "toArray",
          "size",
          "isEmpty",
          "get",
          "indexOf",
          "contains",
          "containsKey",
          "keySet",
          "entrySet",
          "values",
          "sequencedKeySet",
          "sequencedValues",
          "navigableKeySet",
          "getKey",
          "getValue");

  private static final ClassValue<Boolean> HAS_STANDARD_READS =
      new ClassCache<>(ContainerAccess::hasStandardReads);

  private static final ClassValue<Set<String>> OVERRIDDEN_LOOKUPS =
      new ClassCache<>(ContainerAccess::listOverriddenLookups);

  private static final ClassValue<Optional<MethodHandle>> SUPER_ACCESSORS =
      new ClassCache<>(
          type ->
              Map.class.isAssignableFrom(type)
                  ? findSuperMethod(type, "keySet", MethodType.methodType(Set.class))
                  : findSuperMethod(type, "spliterator", MethodType.methodType(Spliterator.class)));

  private static final ClassValue<Optional<MethodHandle>> SUPER_GETTERS =
      new ClassCache<>(type -> findSuperMethod(type, "get", MethodType.genericMethodType(1)));

  private static final ClassValue<Optional<MethodHandle>> SUPER_TESTS =
      new ClassCache<>(
          type ->
              findSuperMethod(
                  type,
                  Map.class.isAssignableFrom(type) ? "containsKey" : "contains",
                  MethodType.methodType(boolean.class, Object.class)));

  private ContainerAccess() {}

  /**
   * Returns whether a call reaches the job's own method, which may convert the key.
   *
   * @param method a method's name, which the superclass's name and a dot precede in a super call
   */
  static boolean isOverridden(Object container, String method) {
    return OVERRIDDEN_LOOKUPS.get(container.getClass()).contains(method);
  }

  /** Iterates over a subclass's elements or keys as its superclass does; null if it cannot. */
  static @Nullable Iterator<?> iterateWithoutOverrides(Object container) {
    return switch (callSuperMethod(SUPER_ACCESSORS, container)) {
      case Set<?> keys -> keys.iterator();
      case Spliterator<?> elements -> Spliterators.iterator(elements);
      case null, default -> null;
    };
  }

  /** Returns whether {@link #containsKey} accepts an iterable subclass. */
  static boolean isHashed(Object container) {
    return container instanceof Map || container instanceof Set;
  }

  /** Looks {@code key} up as the superclass does. That of a ConcurrentHashMap would call get. */
  static boolean containsKey(Object container, @Nullable Object key) {
    return container instanceof ConcurrentHashMap<?, ?> map
        ? callSuperMethod(SUPER_GETTERS, map, key) != null
        : Boolean.TRUE.equals(callSuperMethod(SUPER_TESTS, container, key));
  }

  private static @Nullable Object callSuperMethod(
      ClassValue<Optional<MethodHandle>> methods, Object container, @Nullable Object... key) {
    MethodHandle method = methods.get(container.getClass()).orElse(null);
    try {
      return method == null
          ? null
          : key.length == 0 ? method.invoke(container) : method.invoke(container, key[0]);
    } catch (Error error) {
      throw error;
    } catch (Throwable _) {
      return null; // Another thread of the job is changing it.
    }
  }

  private static Optional<MethodHandle> findSuperMethod(
      Class<?> type, String name, MethodType methodType) {
    if (ITERABLE_SUPERCLASSES.stream().noneMatch(superclass -> superclass.isAssignableFrom(type))) {
      return Optional.empty();
    }
    if (!isStandardClass(type.getSuperclass())) {
      return findSuperMethod(type.getSuperclass(), name, methodType);
    }
    try {
      return Optional.of(
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .findSpecial(type.getSuperclass(), name, methodType, type));
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  static boolean isStandard(Object container) {
    return HAS_STANDARD_READS.get(container.getClass());
  }

  /** Reading a collection through the job's own methods could have side effects. */
  private static boolean hasStandardReads(Class<?> type) {
    if (isStandardClass(type)) {
      return type != Object.class && type != Record.class;
    }
    try {
      return Arrays.stream(type.getDeclaredMethods())
              .noneMatch(method -> READ_METHODS.contains(method.getName()))
          && hasStandardReads(type.getSuperclass());
    } catch (LinkageError _) {
      return false;
    }
  }

  private static boolean isStandardClass(Class<?> type) {
    return isStandardName(type.getName().replace('.', '/'));
  }

  /** Returns whether the class {@code internalName} is in a library whose reads have no effects. */
  static boolean isStandardName(String internalName) {
    return internalName.matches("(java|com/google|kotlin)/.*");
  }

  private static Set<String> listOverriddenLookups(Class<?> type) {
    Set<String> calls = new HashSet<>();
    List<String> qualifiers = new ArrayList<>(List.of(""));
    try {
      for (Class<?> owner = type; !isStandardClass(owner); owner = owner.getSuperclass()) {
        qualifiers.add(owner.getName() + ".");
        for (Method method : owner.getDeclaredMethods()) {
          Class<?>[] parameters = method.getParameterTypes();
          if (parameters.length > 0 && parameters[0].isAssignableFrom(Collection.class)) {
            for (String name : listCallers(type, method.getName())) {
              qualifiers.forEach(qualifier -> calls.add(qualifier + name));
            }
          }
        }
      }
    } catch (LinkageError _) {
      calls.addAll(READ_METHODS); // A method's signature names a class that the jar lacks.
    }
    return calls;
  }

  /** Returns the method {@code name}, and the lookups that the JDK implements by calling it. */
  private static List<String> listCallers(Class<?> type, String name) {
    return switch (name) {
      case "indexOf" -> List.of(name, "contains");
      case "get" ->
          HashMap.class.isAssignableFrom(type)
              ? List.of(name)
              : List.of(name, "containsKey", "getOrDefault");
      default -> List.of(name);
    };
  }
}
