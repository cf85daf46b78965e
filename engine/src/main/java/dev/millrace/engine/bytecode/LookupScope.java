package dev.millrace.engine.bytecode;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One running call of a job's own lookup method. Such a method may try a key as it is before it
 * converts it, so a miss within it counts only if the method returns without making up for it.
 */
final class LookupScope {
  private static final int MAX_MISS_COUNT = 16;
  private static final ThreadLocal<@Nullable LookupScope> CURRENT = new ThreadLocal<>();

  /** Spares other jobs the thread-local read. A thread always sees its own write. */
  private static boolean hasDeferredMiss;

  /** {@code container} is null for a comparison. */
  record Miss(@Nullable Object container, @Nullable Object key, Object convertedKey) {}

  private final @Nullable LookupScope parent = CURRENT.get();
  private final List<Miss> misses = new ArrayList<>(0);
  private final @Nullable Object receiver;
  private final boolean convertsKey;

  private LookupScope(@Nullable Object receiver, boolean convertsKey) {
    this.receiver = receiver;
    this.convertsKey = convertsKey;
  }

  static void enterScope(@Nullable Object receiver, boolean convertsKey) {
    CURRENT.set(new LookupScope(receiver, convertsKey));
  }

  /** Returns false if no scope is open, so that {@code miss} is final. */
  static boolean tryDeferMiss(Miss miss) {
    LookupScope scope = CURRENT.get();
    if (scope != null && scope.misses.size() < MAX_MISS_COUNT) {
      hasDeferredMiss = true;
      scope.misses.add(miss);
    }
    return scope != null;
  }

  static boolean hasOpenMiss() {
    return hasDeferredMiss && CURRENT.get() != null;
  }

  /** Forgets the misses that a lookup of {@code key} repeats with the converted key. */
  @SuppressWarnings("ReferenceEquality") // Equal containers are not the same one.
  static void recordLookup(@Nullable Object container, @Nullable Object key) {
    if (hasDeferredMiss) {
      for (LookupScope scope = CURRENT.get(); scope != null; scope = scope.parent) {
        scope.misses.removeIf(
            miss -> miss.container() == container && miss.convertedKey().equals(key));
      }
    }
  }

  /**
   * Closes the scope at a return, unless that leaves a final miss, which it returns.
   *
   * @param isTest whether {@code result} says if the key was found, instead of being its value
   */
  static @Nullable Miss exitScope(@Nullable Object result, boolean isTest) {
    LookupScope scope = CURRENT.get();
    if (scope == null) {
      return null;
    }
    if (!scope.misses.isEmpty()) {
      scope.misses.removeIf(miss -> scope.isFound(miss, result, isTest));
      if (scope.parent == null && !scope.misses.isEmpty()) {
        return scope.misses.getFirst(); // The method's handler calls abortScope.
      }
    }
    return abortScope();
  }

  /** Closes the scope, and returns a miss that no enclosing scope takes over. */
  static @Nullable Miss abortScope() {
    LookupScope scope = CURRENT.get();
    if (scope != null) {
      CURRENT.set(scope.parent);
      for (Miss miss : scope.misses) {
        if (!tryDeferMiss(miss)) {
          return miss;
        }
      }
    }
    return null;
  }

  /** Recognizes a fallback that is no lookup, such as a search of all entries, by its result. */
  @SuppressWarnings("ReferenceEquality") // Equal containers are not the same one.
  private boolean isFound(Miss miss, @Nullable Object result, boolean isTest) {
    if (!isTest && miss.container() instanceof Map<?, ?> map) {
      return result != null && result.equals(ContainerAccess.getValue(map, miss.convertedKey()));
    }
    boolean isHit =
        isTest
            ? result instanceof Integer index ? index >= 0 : Boolean.TRUE.equals(result)
            : result != null;
    return isHit && (convertsKey || (receiver != null && miss.container() == receiver));
  }
}
