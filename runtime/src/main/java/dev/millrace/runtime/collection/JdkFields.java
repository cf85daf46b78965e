package dev.millrace.runtime.collection;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;

/**
 * Opens {@code java.lang}, {@code java.math} and {@code java.util} to the engine alone. {@code
 * --add-opens} would open them to jobs too, and libraries that use reflection would behave unlike
 * in plain Java.
 */
public final class JdkFields {
  /** The JVM option without which no field is accessible, as in a unit test that omits it. */
  public static final String JVM_OPTION = "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED";

  static {
    try {
      Method addOpens =
          Class.forName("jdk.internal.module.Modules")
              .getMethod("addOpens", Module.class, String.class, Module.class);
      if (addOpens.canAccess(null)) {
        for (String packageName : List.of("java.lang", "java.math", "java.util")) {
          addOpens.invoke(null, Object.class.getModule(), packageName, JdkFields.class.getModule());
        }
      }
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot open the JDK's packages; use JDK 25", exception);
    }
  }

  private JdkFields() {}

  /** Like {@link Field#trySetAccessible}, after the packages have been opened. */
  public static boolean trySetAccessible(Field field) {
    return field.trySetAccessible();
  }
}
