package dev.millrace.coordinator.simulation;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * Suspends blocking code without a thread switch, through the JDK's internal continuations. They
 * need {@code --add-exports java.base/jdk.internal.vm=ALL-UNNAMED}, which javac refuses with {@code
 * --release}; hence the method handles.
 */
final class Coroutine {
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle YIELD;

  static {
    try {
      Class<?> scopeClass = Class.forName("jdk.internal.vm.ContinuationScope");
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      Object scope = scopeClass.getConstructor(String.class).newInstance("simulation");
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      CREATE =
          lookup
              .findConstructor(type, methodType(void.class, scopeClass, Runnable.class))
              .bindTo(scope);
      RUN = lookup.findVirtual(type, "run", methodType(void.class));
      YIELD = lookup.findStatic(type, "yield", methodType(boolean.class, scopeClass)).bindTo(scope);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Continuations are inaccessible", e);
    }
  }

  private final Runnable body;
  private Object continuation;

  Coroutine(Runnable body) {
    this.body = body;
  }

  /** Runs the body until it suspends or ends. */
  void resume() {
    try {
      if (continuation == null) {
        continuation = CREATE.invoke(body);
      }
      RUN.invoke(continuation);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  static void suspend() {
    try {
      YIELD.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
