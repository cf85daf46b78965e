package dev.millrace.engine.javajob;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The values that the static fields of one loader's classes had when each class was initialized.
 * Any thread may add a class.
 */
final class StaticState {
  private final Map<Field, ObjectSnapshot> snapshots = new ConcurrentHashMap<>();

  /** Inspected later, because listing fields while a class is being defined loads other classes. */
  private final Queue<Class<?>> classesWithoutInitializer = new ConcurrentLinkedQueue<>();

  /** The classes in which an earlier loader found a field that no snapshot can cover. */
  private final Set<String> opaqueClassNames;

  private volatile @Nullable String untrackedClassName;

  StaticState(Set<String> opaqueClassNames) {
    this.opaqueClassNames = opaqueClassNames;
  }

  void addInitializedClass(Class<?> type) {
    if (opaqueClassNames.contains(type.getName())) {
      addUntrackedClass(type.getName());
    } else {
      addFields(type, true);
    }
  }

  void addClassWithoutInitializer(Class<?> type) {
    classesWithoutInitializer.add(type);
  }

  void addUntrackedClass(String className) {
    untrackedClassName = className;
  }

  /** Names a static field, unless all provably have their initial values. */
  Optional<String> findPossibleChange() {
    while (!classesWithoutInitializer.isEmpty()) {
      addFields(classesWithoutInitializer.remove(), false);
    }
    for (Map.Entry<Field, ObjectSnapshot> entry : snapshots.entrySet()) {
      Field field = entry.getKey();
      String className = field.getDeclaringClass().getName();
      try {
        if (!entry.getValue().isUnchanged(field.get(null))) {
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
          field.setAccessible(true);
          Object value = hasInitializer ? field.get(null) : getDefaultValue(field.getType());
          var snapshot = new ObjectSnapshot(value);
          snapshots.put(field, snapshot);
          if (!snapshot.isComplete()) {
            opaqueClassNames.add(type.getName());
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
