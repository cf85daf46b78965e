package dev.millrace.engine.collection;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.DayOfWeek;
import java.time.Month;

/**
 * Makes an enum constant's hash code that of its name, instead of its identity hash. {@link
 * Enum#hashCode} is final, but returns the private field {@code hash} unless that is 0.
 *
 * <p>Opening {@code java.lang} would need a JVM option in each user's unit tests, so this uses
 * {@code sun.misc.Unsafe}; by reflection, because javac's warning about it cannot be suppressed.
 */
public final class EnumHashes {
  private static final Object UNSAFE;
  private static final Method COMPARE_AND_SWAP_INT;
  private static final Object HASH_OFFSET;

  static {
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      UNSAFE = instance.get(null);
      COMPARE_AND_SWAP_INT =
          type.getMethod("compareAndSwapInt", Object.class, long.class, int.class, int.class);
      HASH_OFFSET =
          type.getMethod("objectFieldOffset", Field.class)
              .invoke(UNSAFE, Enum.class.getDeclaredField("hash"));
    } catch (ReflectiveOperationException exception) {
      throw createError(exception);
    }
  }

  private EnumHashes() {}

  /** Keeps a hash code that has been read already, because a table may depend on it. */
  public static void assignHash(Enum<?> constant) {
    int hash = constant.name().hashCode();
    try {
      COMPARE_AND_SWAP_INT.invoke(UNSAFE, constant, HASH_OFFSET, 0, hash == 0 ? 1 : hash);
    } catch (ReflectiveOperationException exception) {
      throw createError(exception);
    }
  }

  /** Covers the JDK's enums that occur in data. Their constructors cannot be rewritten. */
  public static void assignCalendarHashes() {
    for (DayOfWeek day : DayOfWeek.values()) {
      assignHash(day);
    }
    for (Month month : Month.values()) {
      assignHash(month);
    }
  }

  private static LinkageError createError(ReflectiveOperationException cause) {
    return new LinkageError(
        "cannot set Enum.hash; use JDK 25 with --sun-misc-unsafe-memory-access=allow", cause);
  }
}
