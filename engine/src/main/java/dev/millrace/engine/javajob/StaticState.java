package dev.millrace.engine.javajob;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that the static fields of one loader's classes had when each class was initialized.
 * Any thread may add a class.
 */
final class StaticState {
  static final String DEFAULTS_DESCRIPTION =
      "a system property, the default locale or the default time zone";

  /** Beyond this total for the checks around initializers, the classes are reloaded instead. */
  private static final long MAX_CHECK_NANOS = 3_000_000_000L;

  private final AtomicLong checkNanos = new AtomicLong();
  private final Map<Field, ObjectSnapshot> snapshots = new ConcurrentHashMap<>();

  /** Inspected later, because listing fields while a class is being defined loads other classes. */
  private final Queue<Class<?>> classesWithoutInitializer = new ConcurrentLinkedQueue<>();

  private final JobClassPath classPath;

  /** The classes whose initializers have started but not returned. */
  private final Set<Class<?>> initializingClasses = ConcurrentHashMap.newKeySet();

  /** The classes whose initializers have returned, and those that have none. */
  private final Set<Class<?>> initializedClasses = ConcurrentHashMap.newKeySet();

  private final Queue<String> lazyLibraryUsers = new ConcurrentLinkedQueue<>();
  private volatile @Nullable String untrackedClassName;
  private volatile @Nullable String changeSeenByInitializer;

  StaticState(JobClassPath classPath) {
    this.classPath = classPath;
  }

  void addInitializingClass(Class<?> type) {
    initializingClasses.add(type);
    if (isLazy(type)) {
      checkStateOfInitializer();
      if (classPath.initializerUsesLibrary(type.getName())) {
        lazyLibraryUsers.add(type.getName());
      }
    }
  }

  void addInitializedClass(Class<?> type) {
    if (isLazy(type)) {
      checkStateOfInitializer();
    }
    if (classPath.opaqueClassNames.contains(type.getName())) {
      addUntrackedClass(type.getName());
    } else {
      addFields(type, true);
    }
    initializedClasses.add(type);
    initializingClasses.remove(type);
  }

  /** Names the classes whose initializers used a library in the middle of a task, in that order. */
  List<String> listLazyLibraryUsers() {
    return List.copyOf(lazyLibraryUsers);
  }

  /**
   * Returns whether new classes may repeat an initialization of a library. Any method can be a lazy
   * one, whose guard is some static state; only a number that no condition compares is a counter.
   */
  boolean hasInitializedLibrary() {
    List<String> names =
        Stream.concat(initializedClasses.stream(), initializingClasses.stream())
            .map(Class::getName)
            .toList();
    return names.stream().anyMatch(classPath::initializerUsesLibrary)
        || (names.stream().anyMatch(classPath::classUsesLibrary)
            && findChangedField(field -> !isCounter(field, names)).isPresent());
  }

  private boolean isCounter(Field field, List<String> classNames) {
    return (field.getType() == int.class || field.getType() == long.class)
        && classNames.stream()
            .noneMatch(name -> classPath.findComparedFields(name).contains(field.getName()));
  }

  void addClassWithoutInitializer(Class<?> type) {
    initializedClasses.add(type);
    classesWithoutInitializer.add(type);
  }

  void addUntrackedClass(String className) {
    untrackedClassName = className;
  }

  /** Names a static field, unless all provably have their initial values. */
  Optional<String> findPossibleChange() {
    // The JVM never repeats an initializer that has thrown.
    initializingClasses.forEach(type -> addUntrackedClass(type.getName()));
    return Optional.ofNullable(changeSeenByInitializer).or(this::findChangedField);
  }

  /**
   * Excludes switch tables, constants, and what is initialized with the job's class, before any
   * task code.
   */
  private boolean isLazy(Class<?> type) {
    try {
      Class<?> jobClass = Class.forName(classPath.jobClassName, false, type.getClassLoader());
      return !type.isSynthetic()
          && !classPath.hasSelfContainedInitializer(type.getName())
          && initializingClasses.stream()
              .noneMatch(other -> !other.isInterface() && other.isAssignableFrom(jobClass));
    } catch (ClassNotFoundException _) {
      return true;
    }
  }

  /** An initializer that reads or makes a change must run again, even if the task undoes it. */
  private void checkStateOfInitializer() {
    if (changeSeenByInitializer == null && checkNanos.get() > MAX_CHECK_NANOS) {
      changeSeenByInitializer = "static fields that are too large to compare at each initializer";
    }
    if (changeSeenByInitializer == null) {
      long startNanos = System.nanoTime();
      Optional<String> change =
          classPath.hasChangedDefaults() ? Optional.of(DEFAULTS_DESCRIPTION) : findChangedField();
      change.ifPresent(description -> changeSeenByInitializer = description);
      checkNanos.addAndGet(System.nanoTime() - startNanos);
    }
  }

  /** Returns whether reading a static field of {@code type} runs no initializer of the job. */
  private boolean isInitialized(@Nullable Class<?> type) {
    return type == null
        || !(type.getClassLoader() instanceof JobClassLoader)
        || (initializedClasses.contains(type)
            && isInitialized(type.getSuperclass())
            && Arrays.stream(type.getInterfaces()).allMatch(this::isInitialized));
  }

  private Optional<String> findChangedField() {
    return findChangedField(_ -> true);
  }

  private Optional<String> findChangedField(Predicate<Field> fieldFilter) {
    for (Class<?> type; (type = classesWithoutInitializer.poll()) != null; ) {
      addFields(type, false);
    }
    for (Map.Entry<Field, ObjectSnapshot> entry : snapshots.entrySet()) {
      Field field = entry.getKey();
      String className = field.getDeclaringClass().getName();
      try {
        if (fieldFilter.test(field) && !entry.getValue().isUnchanged(field.get(null))) {
          return Optional.of("static field " + className + "." + field.getName());
        }
      } catch (IllegalAccessException | LinkageError _) {
        addUntrackedClass(className);
      }
    }
    return Optional.ofNullable(untrackedClassName).map(name -> "a static field of " + name);
  }

  private void addFields(Class<?> type, boolean hasInitializer) {
    try {
      for (Field field : type.getDeclaredFields()) {
        // Without an initializer, a final field is a compile-time constant.
        boolean isConstant =
            Modifier.isFinal(field.getModifiers())
                && (!hasInitializer || field.getType().isPrimitive());
        // The Eclipse compiler fills its tables for enum switches on first use.
        boolean isSwitchTable = field.isSynthetic() && field.getName().startsWith("$SWITCH_TABLE$");
        if (Modifier.isStatic(field.getModifiers()) && !isConstant && !isSwitchTable) {
          if (!hasInitializer && !isInitialized(type)) {
            addUntrackedClass(type.getName());
            return;
          }
          field.setAccessible(true);
          Object value = hasInitializer ? field.get(null) : getDefaultValue(field.getType());
          var snapshot = new ObjectSnapshot(value);
          snapshots.put(field, snapshot);
          if (!snapshot.isComplete()) {
            classPath.opaqueClassNames.add(type.getName());
          }
        }
      }
    } catch (IllegalAccessException | LinkageError _) {
      addUntrackedClass(type.getName());
    }
  }

  private static @Nullable Object getDefaultValue(Class<?> type) {
    return Array.get(Array.newInstance(type, 1), 0);
  }
}
